"""Through a proxy, a plan that looks up 1,001 links of one list is refused while the list changes.

Promise: `UNAVAILABLE` means that nodes cannot be reached, and a connection to the proxy keeps every promise.

Trigger: no fault. One round has 1,001 reads of one id, so the proxy sends them in two commands, and refuses
them if the list has changed in between. With CONTROL=1 the plans go to the follower."""

import multiprocessing as mp
import os
import time

from harness import PORT, C, Err, enc, ready, serve, spawn, verdict
from nodes import connect, saved

PROXY = PORT + 100
PLAN = "PLAN QUIET RANGE 1 saw 0 1000 QUIET RANGE 1 saw 0 1 LINK 2 likes @1 LINK 2 likes @2".split()
assert serve().ok
for kind in "saw", "likes":
    saved(PORT, "LINK.DEFINE", kind)
C().many(enc("LINK.ADD", 1, "saw", post) for post in range(1000))
assert ready(spawn(["proxy", *connect(PORT), "--port", PROXY], "proxy.log")).ok


def like():
    writer = C()
    while True:
        writer("LINK.ADD", 2, "likes", 7)


for _ in range(8):
    mp.Process(target=like, daemon=True).start()
reader, end, plans, errors = C(PORT if os.environ.get("CONTROL") else PROXY), time.time() + 20, 0, []
while time.time() < end and not errors:
    plans += 1
    errors = [step for step in reader(*PLAN) if isinstance(step, Err) and step.startswith("UNAVAILABLE")]
verdict(errors, f"after {plans} plans: {errors[:1]}")
