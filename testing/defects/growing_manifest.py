"""Makes a node's MANIFEST seem to grow by 128 MiB a second, through LD_PRELOAD, so that the node begins a new one every two seconds."""

from harness import *

SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *out) {
  int result = syscall(SYS_statx, folder, path, flags, mask, out);
  if (result == 0 && strstr(path, "/proc/self/fd/") == path && strstr(path, "MANIFEST")) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    out->stx_size += (now.tv_sec * 1000 + now.tv_nsec / 1000000) << 17;
  }
  return result;
}
"""


def growing_manifest():
    "Returns the environment for such a node."
    open(f"{TMP}/growing.c", "w").write(SOURCE)
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", f"{TMP}/growing.so", f"{TMP}/growing.c"], check=True)
    return {"LD_PRELOAD": f"{TMP}/growing.so"}
