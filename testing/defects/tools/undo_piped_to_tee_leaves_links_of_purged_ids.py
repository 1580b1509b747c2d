"""One Ctrl-C of `liana undo ... 2>&1 | tee log` ends the undo at once, and purged ids keep links.

Promise: docs/operate/backups.md, "deleted again a moment later, also after Ctrl-C or SIGTERM".

Trigger: Ctrl-C reaches the whole pipeline, so `tee` ends too. The control redirects the output to a file.

Cause: interruption.rs prints "Interrupted" with `eprintln!`. That panics on the closed pipe, and the hook in
main.rs exits with 141. It is a race with the end of `tee`, so the script tries several times."""

import os
import signal
import subprocess
import time

from harness import BIN, PORT, C, enc, liana, ready, serve, spawn, verdict
from nodes import connect, until
from restore_scene import CONTROL, now

assert serve().ok
c = C()
c("LINK.DEFINE", "likes", "INVERSE", "liked_by")
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok


def count(ids: range) -> int:
    c.s.sendall(b"".join(enc("LINK.COUNT", id1, "likes", "FRESH") for id1 in ids))
    return sum(c.read()[1] for _ in ids)


def interrupt_undo(ids: range) -> tuple[int, int]:
    "Returns how many links the purged ids are left with, and the undo's exit status."
    c.many(enc("LINK.ADD", id1, "likes", id1 + 100_000) for id1 in ids)
    start = now(0.3)
    c.many(enc("LINK.DEL", id1, "likes", id1 + 100_000) for id1 in ids)
    words = ["undo", "place", "--from", start, "--to", now(0.3), *connect(PORT)]
    until("the backup covers the window", lambda: liana(*words, "--dry-run")[0] == 0, every=1)
    with open("undo.log", "w") as log:
        output = log if CONTROL else subprocess.PIPE
        undo = subprocess.Popen([BIN, *words], stdout=output, stderr=subprocess.STDOUT, process_group=0)
        if undo.stdout:
            subprocess.Popen(["tee"], stdin=undo.stdout, stdout=log, process_group=undo.pid)
            undo.stdout.close()
    until("the undo writes", lambda: count(ids[:200]), every=0.001)
    purged = ids[:2000]
    c.many(enc("OBJ.PURGE", id1) for id1 in purged)
    os.killpg(undo.pid, signal.SIGINT)
    undo.wait(60)
    time.sleep(3)
    return count(purged), undo.returncode


for attempt in range(1, 7):
    left, code = interrupt_undo(range(attempt * 10**6, attempt * 10**6 + 30_000))
    if left:
        break
verdict(left, f"purged ids have {left} links after attempt {attempt}; exit status {code}")
