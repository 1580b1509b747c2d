"""In a healthy cluster of three regions that are 450 ms apart, clients send independent blocks one at a time. A `liana backup` pauses them for four round trips, and a block needs six more,
so some get `OVERLOADED`. None may end in `UNKNOWN`. The same clients before the backups are the control.
"""

from cluster import *

start(rtt=450)
assert C()("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
healthy()
replies, finished = [], threading.Event()
any_id = lambda: random.randrange(10**9)


def send_blocks(port):
    c = C(port)
    while not finished.wait(random.uniform(0, 0.3)):
        replies.append(pipeline(c, [("MULTI",), *[("LINK.ADD", any_id(), "likes", any_id()) for _ in range(4)], ("EXEC",)])[-1])


threads = [threading.Thread(target=send_blocks, args=(PORT + n % 3,), daemon=True) for n in range(24)]
[thread.start() for thread in threads]
failures = lambda: dict(collections.Counter(reply.split()[0] for reply in replies if isinstance(reply, Err)))
time.sleep(6)
assert replies and not failures(), f"the control failed: {failures()}"
for number in range(2):
    status, output = admin("backup", f"{TMP}/backup-{number}")
    assert status == 0, output
finished.set()
[thread.join() for thread in threads]
verdict(failures(), f"of {len(replies)} blocks, these failed during two backups: {failures()}")
