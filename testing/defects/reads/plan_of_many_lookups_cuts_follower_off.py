"""One valid PLAN makes the leaders close their connections to its follower for five seconds, and other
clients' commands fail.

Promises: a plan within its limits is answered as READs would be (32 steps, 1,000 ids in a ref, 20,000
items); with no fault, writes and reads succeed, and one client does not fail the others' commands.

Trigger: no fault. A plan checks 18,000 ids, as OBJ.ADD gives them, against one list of 2,000 links, in
18 LINK steps. The control has 14.

Cause: the lookups of one list and round go to the leader in one `Message::Query`. `MAX_IDS_ASKED`
(core/model/src/graph/query.rs) allows 32,000 ids for that reason, but `MAX_STRUCTURE`
(core/protocol/src/peer/codec.rs) takes any message with over 128 KiB of numbers for malformed, and such
an id takes eight bytes. The leader closes the connection, and the follower sends the query again on each
new stream, to whichever leader it can reach, until the plan's deadline.
"""

import collections
import glob
import random
import threading
import time

from harness import TMP, C, Err, dev, enc, os, timed, verdict

STEPS = 14 if os.environ.get("CONTROL") else 18
dev("--regions", "virginia,oregon,frankfurt", "--leaders", 1)
client = C()
assert client("LINK.DEFINE", "follows") == "OK"
first = client("OBJ.ADD", "user", "")[0]
client.many(enc("LINK.ADD", 1 + n // 10_000, "follows", first + n, "TIME", n) for n in range(20_000))
client.many(enc("LINK.ADD", 3, "follows", first + 10 * n, "TIME", n) for n in range(2000))
plan = ["QUIET", "RANGE", 1, "follows", 0, 10_000, "QUIET", "RANGE", 2, "follows", 0, 10_000]
for step in range(STEPS):
    plan += ["LINK", 3, "follows", f"@{1 + step // 10}:{step % 10 * 1000}:1000"]

failures, commands, is_over = collections.Counter(), [], threading.Event()


def bystander(make):
    other = C()
    while not is_over.wait(0.01):
        words = make(random.getrandbits(40))
        commands.append(words)
        if isinstance(reply := other(*words), Err):
            failures[words[0], reply.split()[0]] += 1


makers = [lambda id: ("OBJ.PUT", id, "user", "x")] * 8 + [lambda id: ("OBJ.GET", id)] * 2
threads = [threading.Thread(target=bystander, args=(make,), daemon=True) for make in makers]
[thread.start() for thread in threads]
time.sleep(2)
assert not failures, f"set-up: {failures}"
reply, took = timed(client, "PLAN", *plan)
time.sleep(2)
is_over.set()
[thread.join(20) for thread in threads]

answered = sum(isinstance(step, list) and len(step[2]) == 100 for step in reply[2:])
closings = {
    path.split("/")[-2]: open(path).read().count("malformed message")
    for path in glob.glob(f"{TMP}/dev/*leader*/log")
}
print("connections closed:", closings, "\nthe last step:", str(reply[-1])[:100])
verdict(
    answered < STEPS or failures,
    f"{answered} of {STEPS} steps were answered, in {took:.0f} ms; of {len(commands)} commands of other "
    f"clients, these failed: {dict(failures)}",
)
