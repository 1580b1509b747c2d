"""Plain blocks pile up in a leader's memory behind a lock whose deciding shard is away, and then refuse the
shard's other isolated blocks.

Two leaders hold 8 shards. An isolated block holds an object on the first, and the second, which decides it,
is paused. Clients then send 100 plain blocks, each of which puts a megabyte into that object, and is decided
by another shard of the first leader. CONTROL=1 sends them to an object that is not held.
"""

import collections
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PORT, C, Err, enc, mem, os, spawn, verdict
from nodes import healthy, run, saved, until

MEMORY, MARGIN, BLOCKS = 128, 300, int(os.environ.get("BLOCKS", 100))
leaders = [word for n in (10, 20) for word in ("--leader", f"a=127.0.0.1:{PORT + n}")]
run(
    "init", *leaders, "--follower", f"a=127.0.0.1:{PORT}", "--survive", "nothing", "--insecure", "--shards", 8
)
running = {}
for name, memory in ("a-leader-1", MEMORY), ("a-leader-2", MEMORY), ("a-follower-1", 2048):
    flags = ("--node", name, "--data", name, "--threads", 1, "--memory", f"{memory}MiB")
    running[name] = spawn(["serve", "--cluster", "cluster.toml", *flags], name + ".log")
run("bootstrap", "--cluster", "cluster.toml")
healthy(PORT)
c = C()
holder = [c("SHARD.REPLICAS", shard)[0].decode() for shard in range(9)]
ids: dict[int, list[int]] = collections.defaultdict(list)
for id in range(1, 2000):
    ids[c("LOCATE", id)[0]].append(id)
own, coordinator, *_ = (shard for shard in range(8) if holder[shard] == holder[8])
away = next(shard for shard in range(8) if holder[shard] != holder[8])
held, free, other = ids[own][:3]
target = free if os.environ.get("CONTROL") else held


def block(*writes: tuple[object, ...]) -> str:
    client = C()
    client.s.sendall(enc("MULTI") + b"".join(enc(*write) for write in writes) + enc("EXEC"))
    reply = [client.read() for _ in range(len(writes) + 2)][-1]
    return reply.split()[0] if isinstance(reply, Err) else "OK"


def put(id: int, data: bytes = b"x") -> tuple[object, ...]:
    return ("OBJ.PUT", id, "t", data)


def plain(_: int) -> str:
    return block(put(ids[coordinator][0]), put(target, b"x" * 1_000_000))


assert block((*put(held), "ISOLATED"), put(ids[away][-1])) == "OK"
running[holder[away]].send_signal(signal.SIGSTOP)
assert block((*put(held), "ISOLATED"), put(ids[away][-1])) == "UNKNOWN", "set-up: no lock is held"
leader, peak, committed = running[holder[own]].pid, 0, 0
with ThreadPoolExecutor(40) as pool:
    deadline = time.time() + 3 * BLOCKS
    while committed < BLOCKS and time.time() < deadline:
        committed += sum(code in ("OK", "UNKNOWN") for code in pool.map(plain, range(40)))
        peak = max(peak, mem(leader, "RssAnon"))
assert committed >= BLOCKS, f"set-up: only {committed} blocks were committed"
unrelated = block((*put(other), "ISOLATED"), put(ids[coordinator][-1]))
running[holder[away]].send_signal(signal.SIGCONT)
began = time.time()
until("the pile has been made", lambda: block(put(ids[coordinator][0]), put(target, b"last")) == "OK", 120)
peak = max(peak, mem(leader, "RssAnon"))
assert saved(PORT, "OBJ.GET", target, "FRESH")[2] == b"last"
verdict(
    peak > MEMORY + MARGIN or unrelated != "OK",
    f"with --memory {MEMORY}MiB, {committed} plain blocks took the leader to {peak} MiB, and were made "
    f"{time.time() - began:.1f} s after the decider's return; an unrelated isolated block got {unrelated}",
)
