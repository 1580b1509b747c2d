"""In a flood from clients that name no priority, over a fifth of the renders that are not shed are late too.

Promise: a follower sheds some commands so that the rest stay fast (docs/reference/protocol.md, Overload).

Trigger: three nodes share one core, and stock clients offer 150,000 renders a second, which is over twice
what they can serve. The first four seconds are left out. CONTROL=1 offers 10,000.

Cause: whole connections are shed, so waits swing (journal/bugs/flood-without-priorities-swings.md)."""

import json

from harness import PORT, os, ready, spawn, verdict
from nodes import run

cores = sorted(os.sched_getaffinity(0))
nodes = ["--regions", "a", "--survive", "nothing", "--threads", 1]
memory = ["--follower-memory", "14MiB", "--leader-memory", "14MiB"]
os.sched_setaffinity(0, cores[:1])
assert ready(spawn(["dev", "--dir", "dev", "--port", PORT, *nodes, *memory], "dev.log")).ok
os.sched_setaffinity(0, cores[1:])
graph = ["--address", f"127.0.0.1:{PORT}", "--users", 6000]
run("bench", "load", *graph)
rate = 10_000 if os.environ.get("CONTROL") else 150_000
clients = ["--threads", 3, "--connections", 1]
run("bench", "run", *graph, *clients, "--rate", rate, "--warm-up", 4, "--seconds", 5, "--json", "run.json")
seconds = json.load(open("run.json"))["regions"]["a"]["seconds"]
served = sum(second["renders"] - second["failed"] for second in seconds)
on_time = sum(second["on_time"] for second in seconds)
verdict(on_time < 0.8 * served, f"of {served} renders that were served, {on_time} were on time")
