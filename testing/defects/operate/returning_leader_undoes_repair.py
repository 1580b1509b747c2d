"""After a recovery and `liana check --repair`, a leader returns with a later cluster config. The record of
the repair was dropped, so adds with NX got UNAVAILABLE again until another repair."""

import time

from absent_from_recovery import Cluster
from harness import PORT, Err, liana, verdict
from nodes import ask, connect, healthy


def refused(base):
    replies = [ask(PORT, "LINK.ADD", i, "likes", base + i, "NX") for i in range(1, 101)]
    return [reply for reply in replies if isinstance(reply, Err)]


cluster, away = Cluster(), "b-leader-2"
cluster.copy_machines()
cluster.raise_epoch(10)
cluster.recover_without(away)
# It records the repair, and exits with 1 since it cannot compare the absent leader's replicas.
liana("check", "--repair", *connect(PORT))
assert not refused(1000), "set-up: the repair has not ended the refusals"
cluster.start(away)
time.sleep(8)
healthy(PORT)
time.sleep(10)
after = refused(2000)
verdict(after, f"{len(after)} of 100 adds with NX are refused again {after[:1]}")
