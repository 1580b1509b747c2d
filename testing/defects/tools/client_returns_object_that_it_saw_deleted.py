"""A client's first read of an object is a FRESH one, which finds it deleted. Its follower then falls back on an older replica in a network
partition. The client has not remembered the absence, so its next plain read returns the deleted object."""

from clienttools import *

dev("--regions", "a,b,c")
home, graph = C(), client.Client(ADDRESS, region="b")
id = home("OBJ.ADD", "note", "old")[0]
session = graph.session()
port = int(next(node.address for node in graph.topology() if node.name == "b-follower-1").split(":")[1])
assert until(lambda: C(port)("OBJ.GET", id))
assert fault("pause", "b-leader-1")[0] == 0  # The follower of b moves to another region's replica.
atexit.register(fault, "resume", "b-leader-1")
time.sleep(4)
assert fault("cut", "a", "b-leader-1")[0] == 0 and fault("cut", "c", "b-leader-1")[0] == 0
assert fault("resume", "b-leader-1")[0] == 0
time.sleep(1)
assert home("OBJ.DEL", id)[0] == 1
assert session.get(query.obj(id), fresh=True) is None
assert fault("isolate", "b")[0] == 0
time.sleep(8)
assert C(port)("OBJ.GET", id)[2] == b"old", "the follower did not fall back"
try:
    answer = session.get(query.obj(id))
except client.Unavailable:
    answer = None
verdict(answer is not None, f"after finding the object deleted, one session of one client returned {answer}")
