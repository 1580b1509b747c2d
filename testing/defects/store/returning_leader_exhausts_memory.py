"""A leader that returns from an outage takes the log that it has missed into memory, up to 8 MiB and more
for EACH shard.

Promise: a leader stays within --memory plus 100 MiB, or 300 MiB beside the worst clients, and 1.5 GiB of
address space is enough for one (docs/operate/memory.md).

Trigger: three regions from `liana init`, with its default number of shards. One leader is stopped,
clients add 1.5 million links of 1 KB, and the leader is started again on an idle cluster. CONTROL=1 makes
the same writes, and stops and starts the leader only afterwards. With CAP=1 the leaders have the
documented LimitAS of 1.5 GiB and their default --memory, and the leader is started up to five times.
"""

import collections
import multiprocessing
import re
import resource
import time

from harness import PORT, C, enc, liana, mem, os, spawn, verdict
from nodes import connect, healthy, run, saved, stop

CONTROL, CAP = os.environ.get("CONTROL"), os.environ.get("CAP")
LINKS, DATA = int(os.environ.get("LINKS", 1_500_000)), b"x" * 1000
os.environ["LIANA_PROOF"] = os.environ["LIANA_SAVED_CACHE"] = "none"

places = [
    w
    for n, r in enumerate("abc")
    for w in (
        "--follower",
        f"{r}=127.0.0.1:{PORT + 10 * n}",
        "--leader",
        f"{r}=127.0.0.1:{PORT + 10 * n + 5}",
    )
]
run("init", *places, "--insecure", *(("--shards", os.environ["SHARDS"]) if "SHARDS" in os.environ else ()))
starts = collections.Counter()


def write_links(writer):
    "Pipelined writers in processes of their own are cheap enough for Python to keep the cluster busy."
    commands = (
        enc("LINK.ADD", i * 7919 % 100_003, "comments", i % 5, "DATA", DATA) for i in range(writer, LINKS, 6)
    )
    C(PORT + writer % 2 * 10, timeout=60).many(commands, batch=1000)


def start(name):
    starts[name] += 1
    capped = CAP and "leader" in name
    limit = (lambda: resource.setrlimit(resource.RLIMIT_AS, (1536 << 20,) * 2)) if capped else None
    flags = () if capped else ("--memory", os.environ.get("MEMORY", "256MiB"))
    args = ["serve", "--cluster", "cluster.toml", "--node", name, "--data", name, "--threads", 1, *flags]
    return spawn(args, f"{name}.{starts[name]}.log", preexec_fn=limit)


running = {f"{r}-{role}-1": start(f"{r}-{role}-1") for r in "abc" for role in ("leader", "follower")}
run("bootstrap", "--cluster", "cluster.toml")
saved(PORT, "LINK.DEFINE", "comments")
healthy(PORT, 90)
setting = int(re.search(r"memory_mib=(\d+)", running["c-leader-1"].log())[1])
print(re.search(r"shards:\d+", C()("INFO").decode())[0], f"--memory {setting} MiB", flush=True)

if not CONTROL:
    stop(running["c-leader-1"])
began = time.time()
writers = [multiprocessing.Process(target=write_links, args=(writer,), daemon=True) for writer in range(6)]
[writer.start() for writer in writers]
[writer.join(240) for writer in writers]
assert all(writer.exitcode == 0 for writer in writers), "set-up: the links were not written"
print(
    f"{LINKS} links in {time.time() - began:.0f} s; peaks in MiB:",
    {n: mem(p.pid) for n, p in running.items() if "leader" in n and p.poll() is None},
    flush=True,
)
if CONTROL:
    stop(running["c-leader-1"])

peak, deaths, is_back = 0, 0, False


def dead_peers():
    return [n for n in ("a-leader-1", "b-leader-1") if running[n].poll() is not None]


while deaths < 5 and not is_back and not dead_peers():
    leader, began, asked = start("c-leader-1"), time.time(), time.time()
    while leader.poll() is None and not is_back and not dead_peers():
        assert time.time() < began + 120, "set-up: the leader neither died nor caught up"
        try:
            peak = max(peak, mem(leader.pid))
        except (OSError, StopIteration):
            pass
        time.sleep(0.05)
        if time.time() > asked + 5:
            is_back, asked = liana("status", *connect(PORT))[0] == 0, time.time()
    if leader.poll() is not None:
        deaths, is_back = deaths + 1, False
        print(
            f"start {deaths}: exit {leader.returncode} after {time.time() - began:.1f} s:",
            " ".join(leader.log().strip().splitlines()[-3:])[-200:],
            flush=True,
        )

verdict(
    deaths > 0 or bool(dead_peers()) or peak > setting + 300,
    f"the returning leader peaked at {peak} MiB with --memory {setting} MiB,"
    f" died {deaths} times, and {'caught up' if is_back else 'did not catch up'}"
    + "".join(f"; {n}, which sent it the log, exited with {running[n].returncode}" for n in dead_peers()),
)
