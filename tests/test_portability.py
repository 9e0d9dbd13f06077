"""Names of the standard library that work on most machines, and so pass every other test."""

import re
from pathlib import Path

import pytest

import hedgerow

NOT_IN_CONDA = (
    r"os\.(memfd_create|MFD_|RWF_|pidfd_open|P_PIDFD|copy_file_range)|signal\.pidfd_send_signal"
    r"|fcntl\.F_(\w+_SEALS|SEAL_)|mmap\.MADV_FREE|select\.EPOLLEXCLUSIVE"
    r"|socket\.(TCP_NOTSENT_LOWAT|SO_INCOMING_CPU|IPPROTO_MPTCP|IPV6_DONTFRAG|IPV6_\w*PATHMTU)"
)
"""What conda-forge's Pythons 3.11 to 3.13 lack, since they are built for glibc 2.17."""
FULL_ON_RAMFS = r"(shutil|psutil)\.disk_usage"


@pytest.mark.parametrize(
    ("names", "allowed"), [(NOT_IN_CONDA, []), (FULL_ON_RAMFS, ["mounts.py"])], ids=["conda", "ramfs"]
)
def test_the_source_does_without(names, allowed):
    sources = Path(hedgerow.__file__).parent.rglob("*.py")
    assert [it.name for it in sources if re.search(rf"\b(?:{names})", it.read_text())] == allowed
