"""A restored cluster hands out ids on one shard as fast as it can for ten seconds, and is lost. The same backup is restored again. Both
clusters' ids continue from the clock, so the second hands out the first one's ids if those have run ahead of it."""

from harness import *


def restore(folder):
    server = serve(f"{TMP}/{folder}")
    code, output = liana("restore", "--connect", f"127.0.0.1:{PORT}", f"{TMP}/copy")
    assert code == 0, output
    return server


def take_ids(until):
    blocks = (enc("MULTI") + enc("OBJ.NEWID", "NEAR", 1) * 1000 + enc("EXEC")) * 8 + b"ECHO the-end\r\n"
    connection = socket.create_connection(("127.0.0.1", PORT))
    while time.time() < until:
        connection.sendall(blocks)
        tail = b""
        while not tail.endswith(b"the-end\r\n"):
            tail = (tail + connection.recv(1 << 20))[-16:]


original = serve(f"{TMP}/original")
assert liana("backup", "--connect", f"127.0.0.1:{PORT}", f"{TMP}/copy")[0] == 0
kill(original)
first = restore("first")
takers = [mp.Process(target=take_ids, args=(time.time() + 10,)) for _ in range(3)]
[taker.start() for taker in takers]
[taker.join() for taker in takers]
last = C()("OBJ.NEWID", "NEAR", 1)[0]
kill(first)
restore("second")
new = C()("OBJ.NEWID", "NEAR", 1)[0]
verdict(new <= last, f"the first cluster's ids had come to {last}, and the second's begin at {new}")
