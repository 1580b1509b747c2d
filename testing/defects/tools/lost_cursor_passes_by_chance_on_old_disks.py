"""The Python client reads changes that a fast clock has dated, and the server restarts on an earlier copy of its data with the right time. A new change
can get the version of a lost one. The client's cursor holds only that version, so the client goes on from it, and skips the new changes before it.
"""

from clienttools import *

sys.path.insert(0, os.path.dirname(__file__) + "/../known")
from nodes import saved, stop
from shifted_clock import clock_shifted_by

server = serve()
saved(PORT, "OBJ.PUT", 1, "t", "old")
stop(server)
shutil.copytree("data", "copy")
server = serve(env=clock_shifted_by(15_000))
with client.Client(ADDRESS) as graph:
    feed = graph.changes()
    lost = [saved(PORT, "OBJ.PUT", 1, "t", "lost")[1] for _ in range(300)]
    cursors = [next(feed) and feed.cursor for _ in lost]
stop(server)
shutil.rmtree("data")
shutil.copytree("copy", "data")
server = serve()
assert saved(PORT, "OBJ.PUT", 1, "t", "new")[1] < lost[0], "set-up: the server restarted above the lost versions"

c = C()
time.sleep(max(0, lost[0] / 1e6 - time.time()))
while time.time() < lost[-1] / 1e6 + 0.1:
    c.many([enc("MULTI"), *[enc("OBJ.PUT", 1, "t", "new")] * 1000, enc("EXEC")])


def is_accepted(cursor):
    try:
        return graph.changes(cursor, page_size=1).poll(0) is not None
    except client.Trimmed:
        return False


graph = client.Client(ADDRESS)
accepted = sum(map(is_accepted, cursors))
verdict(accepted, f"{accepted} of {len(cursors)} cursors of lost changes were accepted")
