"""A machine's one disk fills while a program has a folder open. After a refused write, it cannot read either.

It needs root, for an ext4 image in a namespace of its own. --control leaves the refused write out.
"""

import os
import subprocess
import sys
import tempfile

PROGRAM = """
import subprocess, sys, tempfile, hedgerow
tempfile.gettempdir()  # Or else it would find another disk.
store = hedgerow.connect("disk/store", timeout=3)
main = store.create_branch("main")
for number in range(60):
    main.import_rows(dict(id=[str(number)]))
fill = "setpriv --reuid=4400 dd if=/dev/zero"
subprocess.run(f"({fill} bs=1M; sync -f disk; {fill} bs=1k) > disk/other 2> /dev/null", shell=True)
try:
    for number in range(0 if "--control" in sys.argv else 1000):
        store.create_branch(f"job-{number}", "main")
except hedgerow.Unavailable as error:
    print("write", number, "is refused:", error)
try:
    print("rows:", store.snapshot("main").count())
except hedgerow.Unavailable as error:
    print("the read fails:", error)
    sys.exit(41)
"""
# The user 4400 takes root's place as the owner of the reserved blocks.
STORY = """
mkdir disk && truncate -s 200m image && mkfs.ext4 -q -b 4096 image &&
mount -o loop,resuid=4400,resgid=4400 image disk && mkdir disk/tmp && export TMPDIR=$PWD/disk/tmp &&
setpriv --bounding-set=-sys_resource "$@"
"""
with tempfile.TemporaryDirectory() as top:
    os.chmod(top, 0o755)
    words = "sh", "-c", STORY, "-", sys.executable, "-c", PROGRAM, *sys.argv[1:]
    sys.exit({0: 0, 41: 1}.get(subprocess.call(["unshare", "-m", *words], cwd=top), 2))
