"""A standalone server makes changes while its clock is ahead, and restarts on an earlier copy of its data with the right time. The old disk continues the
same history, so a new change can get the version of a lost one. That lost position was then accepted, since only its version was in its id.
"""

from nodes import *
from shifted_clock import clock_shifted_by

server = serve()
stream = f"changes:{C()('LOCATE', 1)[0]}"
saved(PORT, "OBJ.PUT", 1, "t", "old")
stop(server)
shutil.copytree("data", "copy")
server = serve(env=clock_shifted_by(15_000))
lost = [saved(PORT, "OBJ.PUT", 1, "t", "lost")[1] for _ in range(300)]
positions = [position for position, _ in C()("XRANGE", stream, lost[0], "+")]
assert len(positions) == len(lost), "set-up: the feed lacks a change"
stop(server)
shutil.rmtree("data")
shutil.copytree("copy", "data")
server = serve()
assert saved(PORT, "OBJ.PUT", 1, "t", "new")[1] < lost[0], "set-up: the server restarted above the lost versions"

c = C()
time.sleep(max(0, lost[0] / 1e6 - time.time()))
while time.time() < lost[-1] / 1e6 + 0.1:
    c.many([enc("MULTI"), *[enc("OBJ.PUT", 1, "t", "new")] * 1000, enc("EXEC")])
accepted = [at for at in positions if not isinstance(c("XREAD", "COUNT", 1, "STREAMS", stream, at), Err)]
verdict(accepted, f"{len(accepted)} of {len(lost)} lost positions were accepted")
