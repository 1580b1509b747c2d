"""A pipeline of large blocks and merges, which must take turns, is deeper than its connection's bounds. The follower takes only a part of it
from the socket at a time, and each part had its own five seconds, so commands that the client had sent were answered far later."""

from common import *

ports = cluster("a,b,c", 150, 3)
c = C(ports["a"], timeout=60)
x = ids_on(c, lambda shard, home, primary: home == b"a", 1)[0]
y = ids_on(c, lambda shard, home, primary: home == b"b", 1)[0]
ok(c, "OBJ.PUT", x, "t", "0"), ok(c, "OBJ.PUT", y, "t", "{}")
time.sleep(3)
ROUNDS, sent = 2000, []
turn = [("MULTI",), ("OBJ.PUT", x, "t", "x" * 20_000), ("OBJ.PUT", y, "t", "{}"), ("EXEC",), ("OBJ.MERGE", y, '{"n":1}')]


def send():
    for _ in range(ROUNDS):
        c.s.sendall(b"".join(enc(*command) for command in turn))
        sent.append(time.time())


threading.Thread(target=send, daemon=True).start()
waits, replies = [], []
for number in range(ROUNDS):
    replies += [c.read() for _ in turn][3:]
    waits.append(time.time() - sent[number] if number < len(sent) else 0)
verdict(max(waits) > 5 or "UNKNOWN" in codes(replies), f"the slowest answer came {max(waits):.1f} s after its command was sent: {codes(replies)}")
