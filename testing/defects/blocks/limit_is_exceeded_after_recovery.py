"""After a recovery, LIMIT admits links that `liana check --repair` then takes past the limit.

Ten users take an event's ten seats. The event's shard goes back to an older disk, and is recovered. Ten
others try to join before the repair has run, or with CONTROL=1 after it.
"""

import collections
import time

from harness import PORT, C, Err, liana, os, verdict
from nodes import ask, connect, run, saved, until
from pair import Pair

cluster, SEATS = Pair(), 10
saved(PORT, "LINK.DEFINE", "attendee", "INVERSE", "attends")
event, users = cluster.ids[cluster.second][0], cluster.ids[cluster.first]


def join(users):
    return [ask(PORT, "LINK.ADD", event, "attendee", user, "LIMIT", SEATS) for user in users]


def repair():
    return liana("check", "--repair", *connect(PORT))


time.sleep(1)
cluster.copy_disk(cluster.second)
assert [isinstance(reply, Err) for reply in join(users[: SEATS + 1])] == [False] * SEATS + [True]
time.sleep(1)
cluster.put_disks_back(cluster.second)
until("the loss is reported", lambda: "Lost: shard" in liana("recover", *connect(PORT))[1], every=0.5)
run("recover", "--all", "--accept-loss", *connect(PORT))
if os.environ.get("CONTROL"):
    repair()
outcomes = collections.Counter(
    reply.split()[0] if isinstance(reply, Err) else "joined" for reply in join(users[20 : 20 + SEATS])
)
repair()
run("check", *connect(PORT))
count = C()("LINK.COUNT", event, "attendee", "FRESH")[1]
verdict(
    count > SEATS,
    f"the list has {count} links, all added with LIMIT {SEATS}; the later users got {dict(outcomes)}",
)
