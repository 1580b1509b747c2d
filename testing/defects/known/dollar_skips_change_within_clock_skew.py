"""The primary's clock is 0.4 s behind, which is too little to be corrected, and the consumer's follower reads from a replica 0.15 s away.
`XREAD BLOCK ... $` then misses a change that was made after the follower had taken the command, and gives the next one.
"""

from nodes import *
from shifted_clock import clock_shifted_by

with open("rtt.json", "w") as file:
    file.write("[[0, 300, 5], [300, 0, 300], [5, 300, 0]]")
dev("--regions", "a,b,c", "--rtt", "rtt.json", "--shards", 3, env=clock_shifted_by(0 if "control" in sys.argv else -400, "a-leader-1"))
writer = C()
id = next(id for id in range(1, 100) if writer("LOCATE", id)[1] == b"a")
stream = f"changes:{writer('LOCATE', id)[0]}"
port = next(int(node[3].split(b":")[1]) for node in writer("TOPOLOGY") if node[0] == b"b-follower-1")


def first_change_seen():
    consumer = C(port)
    time.sleep(2)
    consumer.s.sendall(enc("PING") + enc("XREAD", "BLOCK", 4000, "STREAMS", stream, "$"))
    assert consumer.read() == "PONG"
    time.sleep(0.05)
    saved(PORT, "OBJ.PUT", id, "t", "first")
    time.sleep(1.5)
    saved(PORT, "OBJ.PUT", id, "t", "second")
    reply = consumer.read()
    return "nothing" if not reply or isinstance(reply, Err) else reply[0][1][0][1][-1].decode()


fault("kill", "b-leader-1")
time.sleep(4)
seen = [first_change_seen() for _ in range(3)]
verdict("second" in seen, f"the first changes that the consumers got were {seen}")
