"""`liana changes` is started while one of two leaders is down. It keeps running, and clients go on writing to
the other leader's shards. Once the leader is back it prints later changes, but never those, although they
were acknowledged long after it had started.

Promise (commands.md; FE-11): `--from now` starts "with the next change", "delivery is at least once", and
"the command outlasts any outage".

Cause: since 59cd0ee4 `first_checkpoint` is retried as a whole, so each try throws away the ends that it has
found, and "now" moves to the outage's end on every shard. Before, the command exited with an error, though
its client's own retries had the same gap.

In the control the leader is killed just after the command has saved its first checkpoint."""

import os
import re
import time

from harness import PORT, spawn, verdict
from nodes import TwoLeaders, connect, healthy, saved

CONTROL = os.environ.get("CONTROL")
cluster = TwoLeaders()
ids = [healthy_id for _, healthy_id in cluster.pairs]
healthy(PORT)
CONTROL or cluster.kill(cluster.source)
time.sleep(8)
consumer = spawn(["changes", "--checkpoint", "checkpoint", *connect(PORT)], "changes.log")
time.sleep(3)
CONTROL and cluster.kill(cluster.source)
for id in ids[:40]:
    saved(PORT, "OBJ.PUT", id, "t", "during")
    time.sleep(1)
cluster.start(cluster.source)
healthy(PORT)
end = time.time() + 30
while consumer.poll() is None and "afterwards" not in consumer.log() and time.time() < end:
    saved(PORT, "OBJ.PUT", ids[0], "t", "afterwards")
    time.sleep(0.5)
log = consumer.log()
print([line[:200] for line in log.splitlines() if not line.startswith("{")][:2])
got = len(set(re.findall(r'"id":"(\d+)"[^\n]*"during"', log)))
verdict(
    consumer.poll() is None and got < 40,
    f"it printed {got} of the 40 writes; exit code {consumer.poll()}; later ones: {'afterwards' in log}",
)
