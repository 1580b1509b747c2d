"""A standalone server on a small tmpfs. It needs root and a mount namespace of its own."""

import atexit
import os
import subprocess

from harness import TMP, serve


def serve_on_small_disk(mib):
    """With CONTROL=1 the disk has room."""
    os.mkdir("disk")
    size = 2000 if os.environ.get("CONTROL") else mib
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", "disk"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/disk"])
    assert serve(f"{TMP}/disk/data", "--threads", 2).ok
