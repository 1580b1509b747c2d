"""The load of effects.sh. Arguments: the port, and the cluster's folder."""

import glob
import random
import sys
import time

from open_loop import cpu_seconds, offer, offer_together

port, folder = int(sys.argv[1]), sys.argv[2]
OBJECTS, RATE, SECONDS = 300_000, 10_000, 12
random.seed(1)
accept = lambda *_: True
links = []
data = lambda mean: random.randbytes(1 + int(random.expovariate(2 / mean))).hex().encode()
popular = lambda: int(OBJECTS * random.random() ** 4)


def add_link():
    links.append((random.randrange(OBJECTS), random.choice([b"likes", b"likes", b"tags"]), popular()))
    return b"LINK.ADD %d %s %d" % links[-1] + (b" DATA %s\r\n" % data(98) if random.random() < 0.6 else b"\r\n")


MIX = {
    add_link: 52.5,
    lambda: b"LINK.DEL %d %s %d\r\n" % random.choice(links): 9.2,
    lambda: b"OBJ.ADD post %s\r\n" % data(673): 16.5,
    lambda: b"OBJ.UPDATE %d %s\r\n" % (popular(), data(673)): 20.7,
    lambda: b"OBJ.DEL %d\r\n" % random.randrange(OBJECTS): 2,
}


def usage():
    """For each leader: CPU in µs, reads of files, bytes written to files, and bytes of log and of changes."""
    time.sleep(1.5)
    for leader in sorted(glob.glob(f"{folder}/a-leader-*")):
        pid = int(open(f"{leader}/pid").read())
        io = dict(line.split(": ") for line in open(f"/proc/{pid}/io"))
        counts = [line.split()[1:] for line in open(f"{leader}/log") if line.startswith("bytes ")][-1]
        yield [1e6 * cpu_seconds(pid), int(io["syscr"]), int(io["wchar"]), *map(int, counts)]


offer(port, [b"LINK.DEFINE likes INVERSE liked\r\n", b"LINK.DEFINE tags\r\n"], None, accept)
puts = [b"OBJ.PUT %d post %s\r\n" % (id, data(673)) for id in range(OBJECTS)]
offer_together([("load", port, load, None, accept) for load in (puts, [add_link() for _ in range(2 * OBJECTS)])])
writes = [make() for make in random.choices(list(MIX), MIX.values(), k=RATE * SECONDS)]
before = list(usage())
tally = offer(port, writes, RATE, accept)
print(f"{len(tally.latencies) / len(writes):.1%} saved, p50 {tally.quantile(0.5):.1f} ms. For each write:")
for old, new in zip(before, usage()):
    cpu, reads, written, log, feed = ((b - a) / len(writes) for a, b in zip(old, new))
    print(f"  {cpu:.1f} µs, {reads:.2f} reads, {written:.0f} bytes written; {log:.0f} of log, {feed:.0f} of changes")
