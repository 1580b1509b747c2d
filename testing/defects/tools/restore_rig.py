"""A wall clock that single processes see shifted, and an empty server to restore into."""

import datetime
import os
import re
import shutil
import subprocess
import time

from harness import PORT, TMP, kill, liana, ready, spawn
from nodes import connect


def rfc(t):
    return datetime.datetime.fromtimestamp(t, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def shifted(name, secs=0):
    "An environment whose wall clock is ahead by what `shift(name, secs)` has last said. It needs `cc`."
    if not os.path.exists(f"{TMP}/shift2.so"):
        open(f"{TMP}/shift2.c", "w").write("""#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *by; static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void init(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    by = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SHIFT_FILE"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *t) {
    if (!real) init();
    int r = real(clock, t);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
        long n = t->tv_sec * 1000000000L + t->tv_nsec + *by;
        t->tv_sec = n / 1000000000L; t->tv_nsec = n % 1000000000L; }
    return r; }""")
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", f"{TMP}/shift2.so", f"{TMP}/shift2.c", "-ldl"], check=True
        )
    if not os.path.exists(f"{TMP}/{name}.shift"):
        shift(name, secs)
    return {**os.environ, "LD_PRELOAD": f"{TMP}/shift2.so", "SHIFT_FILE": f"{TMP}/{name}.shift"}


def shift(name, secs):
    file = os.open(f"{TMP}/{name}.shift", os.O_RDWR | os.O_CREAT)
    os.pwrite(file, int(secs * 1e9).to_bytes(8, "little", signed=True), 0)
    os.close(file)


def wait_for(p, text, secs=120):
    end = time.time() + secs
    while text not in p.log() and p.poll() is None and time.time() < end:
        time.sleep(0.005)
    return text in p.log()


class Target:
    "An empty standalone server."

    def __init__(s, port=PORT + 3000):
        s.port, s.data = port, f"{TMP}/target-{port}"
        s.p = ready(
            spawn(
                [
                    "serve",
                    "--data",
                    s.data,
                    "--port",
                    0,
                    "--memory",
                    "256MiB",
                    "--threads",
                    2,
                    "--proof",
                    "none",
                ],
                f"target-{port}.log",
            )
        )
        assert s.p.ok, s.p.log()
        s.port = int(re.search(r"^ready.*?127\.0\.0\.1:(\d+)", s.p.log(), re.M)[1])

    def restore(s, place, *more, **kw):
        return liana("restore", place, *more, *connect(s.port), **kw)

    def __enter__(s):
        return s

    def __exit__(s, *_):
        kill(s.p)
        shutil.rmtree(s.data, ignore_errors=True)
