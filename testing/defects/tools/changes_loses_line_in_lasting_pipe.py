"""`liana changes` loses a change for good if it is restarted into the same pipe.

Promise: "Delivery is at least once. After a kill, some lines are printed again, and the last line may be
cut short ... so skip any line that is not JSON. Applying the lines in order always ends in the right
state" (docs/reference/commands.md). The only loss that it admits for a pipe is when the reader dies. Here
the reader lives, and reads every byte.

Trigger: a supervisor that keeps the pipe, as in `while :; do liana changes --checkpoint c; done |
consumer`, a FIFO, runit or s6. The consumer is behind, so the command is blocked in the middle of a line
when it gets SIGTERM. Another shard then gets a change.

Cause: `end_unfinished_line` (tools/data/src/changes/mod.rs) ends the cut line only if stdout is a regular
file. In a pipe, the next run's first line is joined to the cut one, and the consumer skips both. That
line is no repeat, and the checkpoint moves past it. With CONTROL=1 the output is a file, to which both
runs append.
"""

import json
import subprocess
import time

from harness import BIN, PORT, TMP, C, Err, enc, os, serve, verdict

CONTROL = os.environ.get("CONTROL")
serve()
c = C()


def shard(id):
    return c("LOCATE", id)[0]


secret = next(i for i in range(1, 999) if shard(i) == 0)
busy = [i for i in range(1000, 5000) if shard(i) == 1][:300]
assert not isinstance(c("OBJ.PUT", secret, "post", "to be deleted"), Err)

if CONTROL:
    writer = os.open(f"{TMP}/out", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    reader = os.open(f"{TMP}/out", os.O_RDONLY)
else:
    reader, writer = os.pipe()
os.set_blocking(reader, False)
text = bytearray()


def drain():
    try:
        while piece := os.read(reader, 1 << 20):
            text.extend(piece)
    except BlockingIOError:
        pass


def changes(*more):
    args = [
        "changes",
        "--connect",
        f"127.0.0.1:{PORT}",
        "--checkpoint",
        f"{TMP}/checkpoint",
        "--from",
        "snapshot",
        *more,
    ]
    return subprocess.Popen([BIN, *args], stdout=writer)


first = changes()
try:
    time.sleep(2)
    drain()
    assert b"to be deleted" in text, "set-up: no snapshot"
    c.many(
        enc("OBJ.PUT", id, "post", "x" * 5000) for id in busy
    )  # The consumer is busy meanwhile, and the pipe fills.
    time.sleep(2)
finally:
    first.terminate()
    first.wait()
assert c("OBJ.DEL", secret)[0] == 1
second, end = changes("--until-caught-up"), time.time() + 60
while second.poll() is None and time.time() < end:
    drain()
    time.sleep(0.01)
second.kill()
assert second.wait() == 0
drain()

state, skipped = {}, 0
for line in text.splitlines():
    try:
        event = json.loads(line)
    except ValueError:
        skipped += bool(line)
        continue
    if event["op"] == "d":
        state.pop(int(event["before"]["id"]), None)
    else:
        state[int(event["after"]["id"])] = event["after"]["data"]
wrong = sorted(set(state) ^ set(busy))
verdict(
    wrong,
    f"object {secret} was deleted; {skipped} lines were not JSON; the consumer has these wrong: {wrong}",
)
