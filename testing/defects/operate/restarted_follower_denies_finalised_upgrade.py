"""After an upgrade is finalised, a follower that starts on an empty data folder rejects valid commands for
good, with `ERR` or `EXECABORT`, until a leader has sent it the cluster config.

Promise: docs/reference/protocol.md: isolated blocks, `ATOMIC`, scans and reverse reads are refused only
until the upgrade is finalised, and `ERR` and `EXECABORT` mean an invalid command, which is not to be
retried. docs/operate/upgrading.md: "Leave the `format` in the cluster file as it is".

Trigger: a cluster is finalised, and its cluster file still names format 12, in which it began. A
follower starts again with an empty data folder, as every new pod of the Helm chart does, and a stock
client reconnects at once. With no fault that lasts some tens of milliseconds; the last three tries pause
the leaders for three seconds. The control's file names the present format.

Cause: core/protocol/src/resp/{block,read,type_scan}.rs judge by `topology.format()`, which is the
cluster file's until the first config arrives. Only writes with `ONCE` are held back until then
(`no_leader_yet` in core/follower/src/session/input.rs).
"""

import collections
import signal
import threading
import time

from harness import PORT, C, Err, enc, verdict
from new_pods import CONTROL, replace_follower, signal_leaders, start
from nodes import connect, healthy, run, until

start("--shards", 6, "--format", 13)
run("upgrade", "finalize", *connect(PORT))
text = open("cluster.toml").read()
assert "format = 13" in text, "set-up: the file names no format"
with open("first.toml", "w") as file:
    file.write(text if CONTROL else text.replace("format = 13", "format = 12"))
COMMANDS = [
    [("MULTI",), ("OBJ.PUT", 1, "t", "x", "ISOLATED"), ("OBJ.PUT", 2, "t", "x"), ("EXEC",)],
    [("READ", "OBJ", 1, "OBJ", 2, "ATOMIC")],
    [("OBJ.SCAN", "t", 0)],
]


def send(words):
    k = C(timeout=8)
    k.s.sendall(b"".join(enc(*it) for it in words))
    return [k.read() for _ in words][-1]


assert not any(isinstance(send(it), Err) for it in COMMANDS), "set-up: the commands do not work"
rejected = collections.Counter()
for attempt, pause in enumerate([0] * 9 + [3] * 3):
    replace_follower("first.toml", pauses_leaders=pause)
    threading.Timer(pause, signal_leaders, (signal.SIGCONT,)).start()
    time.sleep(pause / 3)
    reply = until("the follower answers", lambda words=COMMANDS[attempt % 3]: send(words), every=0.002)
    print("paused" if pause else "no fault", str(reply)[:150])
    is_final = isinstance(reply, Err) and reply.startswith(("ERR", "EXECABORT"))
    rejected["with paused leaders" if pause else "with no fault"] += is_final
    time.sleep(pause)
    healthy(PORT)
verdict(sum(rejected.values()), f"valid commands that were rejected for good, of 9 and 3: {dict(rejected)}")
