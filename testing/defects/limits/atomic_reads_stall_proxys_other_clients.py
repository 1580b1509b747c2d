"""One client's pipeline of wide `ATOMIC` reads makes a proxy's other clients wait for seconds, or fail, on
cache hits.

Promise: "at most 256 of its ids at a time wait for a follower's first reply, and fewer if their answers
are large" (docs/use/proxy.md), so that a connection that asks for too much waits behind its own commands
(docs/reference/protocol.md, Overload).

Trigger: no fault. A new connection pipelines 64 atomic reads of 1,000 objects of 20 KB, and takes the
replies at once. Another reads one cached object. The verdict is whether that read fails, or waits for
over a second. CONTROL=1 leaves out `ATOMIC`.

Cause: `Read::whole` (tools/proxy/src/connection/read.rs) makes the command one part with one item, so
`Read::weight` is 1, and the pacing puts all 64 on the shared link together. A cached answer gets no
ticket, so every other client's read waits behind them.
"""

import collections
import multiprocessing as mp
import socket
import threading
import time

from doors import CONTROL, PROXY, errors_in, proxy
from harness import PORT, C, enc, ready, spawn, timed, verdict

assert ready(spawn(["serve", "--data", "data", "--port", PORT, "--memory", "1GiB"], "serve.log")).ok
read = ("READ", *[w for i in range(1000) for w in ("OBJ", i)])
C().many((enc("OBJ.PUT", i, "t", "x" * 20_000) for i in range(1000)), batch=100)
C()("OBJ.PUT", 5000, "t", "x"), C()(*read)
proxy(PORT)


def watch(done, results):
    conn, worst, errors = C(PROXY), 0, collections.Counter()
    while not done.is_set():
        reply, ms = timed(conn, "OBJ.GET", 5000)
        worst = max(worst, ms)
        errors.update(map(str, errors_in(reply)))
        time.sleep(0.005)
    results.put((worst / 1000, dict(errors)))


done, results = mp.Event(), mp.Queue()
mp.Process(target=watch, args=(done, results)).start()
time.sleep(0.5)
s, tail, buffer = socket.create_connection(("127.0.0.1", PROXY), 30), b"", bytearray(1 << 20)
threading.Thread(
    target=s.sendall, args=(enc(*read, *(() if CONTROL else ("ATOMIC",))) * 64 + enc("ECHO", "the-end"),)
).start()
while not tail.endswith(b"the-end\r\n") and (size := s.recv_into(buffer)):
    tail = (tail + buffer[max(0, size - 20) : size])[-20:]
time.sleep(2)
done.set()
worst, errors = results.get()
verdict(errors or worst > 1, f"another client's hit took up to {worst:.2f} s, with the errors {errors}")
