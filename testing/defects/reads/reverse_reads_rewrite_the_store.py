"""Reading the end of a long list makes its leader flush and compact every two seconds, although nothing has
ever been deleted.

Trigger: no fault. A store of 400 MB that is read with direct I/O gets a trickle of puts. The 200 oldest
links of a list, with 4 KB of data each, are read twice a second, and one of them is edited each second.
Settings: SIZE, LIMIT, DIRECT. The control reads the same links forwards, with LINK.PAGE.

Cause: `StoreView::scan_back` (server/node/src/disk/rocks/database/view.rs) takes any scan of over 1 ms +
2 us a row for one that tombstones have slowed. The forward scan first demands a long run of skipped
keys. `purge_tombstones` then compacts the range, which flushes the memtable and merges level 0 into the
rest.
"""

import random
import resource
import time

from harness import PORT, TMP, C, enc, os, ready, spawn, verdict


def env(name, default):
    return type(default)(os.environ.get(name, default))


CONTROL, LINKS, SIZE, LIMIT, SECS = os.environ.get("CONTROL"), 3000, env("SIZE", 4000), env("LIMIT", 200), 40
# With this limit no memory is left for the page cache, so the store is read as one that has outgrown it.


def confine():
    return env("DIRECT", 1) and resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))


server = ready(
    spawn(
        ["serve", "--data", f"{TMP}/data", "--port", PORT, "--memory", "1GiB", "--threads", 2],
        "serve.log",
        preexec_fn=confine,
    )
)
assert server.ok
client = C()
assert client("LINK.DEFINE", "comments") == "OK"


def text(size):
    return os.urandom(size // 2).hex()


def add(n):
    return enc("LINK.ADD", 1, "comments", n, "TIME", random.randrange(1, 10**6), "DATA", text(SIZE))


client.many(map(add, range(LINKS)), 200)
client.many((enc("OBJ.PUT", n, "photo", os.urandom(10_000)) for n in range(40_000)), 200)


def written():
    return (
        next(
            int(line.split()[1]) for line in open(f"/proc/{server.pid}/io") if line.startswith("write_bytes")
        )
        >> 20
    )


while (before := written()) + 5 < (time.sleep(5) or written()):
    pass
oldest = client("LINK.RANGE", 1, "comments", LINKS - LIMIT, LIMIT)[2]


def edit(id2, at, _):
    return enc("LINK.ADD", 1, "comments", id2, "TIME", at, "DATA", text(SIZE))


id2, at, _ = client("LINK.RANGE", 1, "comments", LINKS - LIMIT - 1, 1)[2][0]
read = ("LINK.PAGE", 1, "comments", at, id2, LIMIT) if CONTROL else ("LINK.REVRANGE", 1, "comments", 0, LIMIT)
for step in range(2 * SECS):
    client.many(
        [enc("OBJ.PUT", 10**6 + random.getrandbits(40), "post", "x") for _ in range(10)]
        + [edit(*random.choice(oldest))] * (step % 2)
    )
    assert len(client(*read)[2]) == LIMIT
    time.sleep(0.5)
total = written() - before
verdict(
    total > 200,
    f"beside {2 * SECS} reads with {read[0]}, and under 1 MiB of new data, the leader wrote {total} MiB to "
    f"its disk in {SECS} s",
)
