"""Shifts the wall clock of nodes, by a preloaded library. It needs a C compiler."""

from harness import *

SOURCE = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <time.h>
static int is_shifted = !NODE[0], (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void init(int count, char **words) {
    for (int i = 1; i < count; i++) is_shifted |= !strcmp(words[i - 1], "--node") && !strcmp(words[i], NODE);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    long long ns = time->tv_sec * 1000000000LL + time->tv_nsec + SHIFT * 1000000LL;
    if (is_shifted && clock == CLOCK_REALTIME) *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    return result;
}"""


def clock_shifted_by(ms, node=""):
    "The environment in which that node, or else every process, has the shifted clock."
    flags = ["-shared", "-fPIC", f"-DSHIFT={ms}", f'-DNODE="{node}"', "-o", f"{TMP}/shift.so"]
    subprocess.run(["cc", *flags, "-x", "c", "-", "-ldl"], input=SOURCE, text=True, check=True)
    return {**os.environ, "LD_PRELOAD": f"{TMP}/shift.so"}
