"""A proxy between the Python client and its follower stalls with a write in its buffer. The client retries on a new connection, and then writes a newer
value. A quarter of an hour later the proxy delivers the first attempt, which is made again. The client does not say when it sent that attempt.
"""

from clienttools import *
from proxy import start_proxy

sys.path.insert(0, os.path.dirname(__file__) + "/../uptime")
from fast_time import FastTime

clock = FastTime()
assert serve(env=clock.env).ok
connect, held = socket.create_connection, []


def hold_first_put(data, follower):
    return held.append((follower, data)) if b"OBJ.PUT" in data and not held else data


direct = C()
start_proxy(PORT + 900, hold_first_put)
socket.create_connection = lambda _, *more: connect(("127.0.0.1", PORT + 900), *more)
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
