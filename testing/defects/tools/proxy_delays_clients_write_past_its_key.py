"""A proxy between the Python client and its follower stalls with a write in its buffer. The client retries on a new connection, and then writes a newer
value. A quarter of an hour later the proxy delivers the first attempt, which is made again. The client does not say when it sent that attempt.
"""

from clienttools import *

sys.path.insert(0, os.path.dirname(__file__) + "/../uptime")
from fast_time import FastTime

clock = FastTime()
assert serve(env=clock.env).ok
connect, listener, held = socket.create_connection, socket.create_server(("127.0.0.1", 0)), []


def pump(source, target):
    try:
        while data := source.recv(1 << 16):
            if b"OBJ.PUT" in data and not held:
                return held.append((target, data))
            target.sendall(data)
    except OSError:
        pass


def proxy():
    while True:
        ends = listener.accept()[0], connect(("127.0.0.1", PORT))
        [threading.Thread(target=pump, args=pair, daemon=True).start() for pair in (ends, ends[::-1])]


direct = C()
threading.Thread(target=proxy, daemon=True).start()
socket.create_connection = lambda _, *more: connect(listener.getsockname(), *more)
session = client.Client(ADDRESS).session()
session.put_object(1, "t", "old")
session.put_object(1, "t", "new")
while clock.elapsed() < (60 if "control" in sys.argv else 900):
    clock.jump(15)
    time.sleep(0.4)
[(follower, attempt)] = held
follower.sendall(attempt)
time.sleep(1)
value = direct("OBJ.GET", 1, "FRESH")[2]
verdict(value != b"new", f"after the proxy has delivered the first attempt, the object has {value}")
