"""On a disk that is full into its reserved blocks, jobs make branches until one is refused. Then none can be deleted.

It needs root, for an ext4 image in a namespace of its own. --control makes no branch on the full disk.
"""

import os
import subprocess
import sys
import tempfile

FILL = """
import os, subprocess, hedgerow
store = hedgerow.connect("disk/store")
store.create_branch("main").import_rows(dict(id=["a"]))
store.create_branch("junk").import_rows(dict(id=["b"], payload=[os.urandom(30 << 20)]))
fill = "setpriv --reuid=4400 dd if=/dev/zero"
subprocess.run(f"({fill} bs=1M; sync -f disk; {fill} bs=1k) > disk/other 2> /dev/null", shell=True)
"""
FREE = """
import sys, hedgerow
store = hedgerow.connect("disk/store", timeout=3)
try:
    for number in range(0 if "--control" in sys.argv else 3000):
        store.create_branch(f"job-{number}", "main")
except hedgerow.Unavailable as error:
    print("branch", number, "is refused:", error)
try:
    store.delete_branch("junk", force=True)
except hedgerow.Unavailable as error:
    print("the delete fails:", error)
    sys.exit(41)
print(store.gc())
"""
# The user 4400 takes root's place as the owner of the reserved blocks.
STORY = """
mkdir disk && truncate -s 200m image && mkfs.ext4 -q -b 4096 image &&
mount -o loop,resuid=4400,resgid=4400 image disk &&
"$0" -c "$1" && timeout 60 setpriv --bounding-set=-sys_resource "$0" -c "$2" $3
"""
with tempfile.TemporaryDirectory() as top:
    os.chmod(top, 0o755)
    words = "sh", "-c", STORY, sys.executable, FILL, FREE, *sys.argv[1:]
    sys.exit({0: 0, 41: 1, 124: 1}.get(subprocess.call(["unshare", "-m", *words], cwd=top), 2))
