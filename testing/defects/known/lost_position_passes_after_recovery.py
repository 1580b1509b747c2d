"""Changes are made while every clock is ahead. The clocks are corrected, the shard's only copy is lost, and it is recovered. Every earlier position
in its feed must now get TRIMMED. But once the new history has given a change the same version as a lost one, or the next, that position is accepted.
So is one that the new history has yet to reach, once the clock is near it.
"""

from nodes import *
from shifted_clock import clock_shifted_by

cluster = TwoLeaders(env=clock_shifted_by(25_000))
c, id = C(), cluster.pairs[0][0]
stream = f"changes:{c('LOCATE', id)[0]}"
lost = [saved(PORT, "OBJ.PUT", id, "t", "lost")[1] for _ in range(300)]

cluster.kill()
shutil.rmtree(cluster.source)
cluster.kw = {}
cluster.start(cluster.source, cluster.other, "a-follower-1")
until("the loss is reported", lambda: "--empty" in liana("recover", *connect(PORT))[1], every=0.5)
run("recover", "--all", "--empty", "--accept-loss", *connect(PORT))
assert saved(PORT, "OBJ.PUT", id, "t", "new")[1] < lost[0], "set-up: the new history began above the lost versions"

c = C()
time.sleep(max(0, lost[0] / 1e6 - 8 - time.time()))
early = c("XREAD", "COUNT", 1, "STREAMS", stream, f"{lost[0]}-0")
if not isinstance(early, Err):
    verdict(True, f"a lost position above the newest change got {early}")

# A block takes a thousand versions in a row.
time.sleep(max(0, lost[0] / 1e6 - time.time()))
while time.time() < lost[-1] / 1e6 + 0.1:
    c.many([enc("MULTI"), *[enc("OBJ.PUT", id, "t", "new")] * 1000, enc("EXEC")])
accepted = [version for version in lost if not isinstance(c("XREAD", "COUNT", 1, "STREAMS", stream, f"{version}-0"), Err)]
verdict(accepted, f"{len(accepted)} of {len(lost)} positions from before the recovery were accepted")
