"""`liana recover --restored` runs again and again on a healthy cluster under load, and is often killed.

No disk has gone back, so no acknowledged write may be lost or made twice, and no refused one may appear.
"""

import random
import sys
import time

from harness import PORT, dev, fault, kill, liana, spawn, verdict
from nodes import connect, healthy, until
from tagged_load import Load

dev("--regions", "a,b,c", "--shards", 6, *sys.argv[3:])
load = Load()
load.start(*[PORT, PORT + 1, PORT + 2] * 4)
for turn in range(6):
    time.sleep(2)
    shards = ("--shard", random.randrange(6)) if turn % 2 else ("--all",)
    command = ("recover", "--restored", *shards, "--accept-loss", *connect(PORT))
    if turn >= 2:
        tool, victim = spawn(command, "recover.log"), f"{random.choice('abc')}-leader-1"
        time.sleep(random.uniform(0.02, 0.4))
        kill(tool)
        assert fault("kill", victim)[0] == fault("start", victim)[0] == 0
    until("the shards are recovered", lambda command=command: liana(*command)[0] == 0, every=1)
    healthy(PORT)
load.stop()
time.sleep(2)
faults, (status, output) = load.faults(), liana("check", *connect(PORT))
verdict(faults or status, f"{faults} among {load.summary()}; liana check: {output.splitlines()[-1]}")
