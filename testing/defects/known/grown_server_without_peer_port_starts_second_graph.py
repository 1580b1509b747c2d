"""A standalone server that has no `--peer-port` grows into three regions. Its disk is then replaced, and it restarts with its first command line.
The default port for peers derives from the cluster's id, so its peers never reach it. It starts a new graph on the same port for clients, where every
object is absent, even with FRESH, and writes are acknowledged that never reach the cluster.
"""

from nodes import *

IDS, R1 = range(100), PORT + 10
start = lambda: serve(f"{TMP}/data", "--threads", 1)

server = start()
put(PORT, IDS, "kept")
kill(grow(PORT, server))
shutil.rmtree("data")
start()
time.sleep(8)

reads = tally(PORT, IDS, "FRESH")
acknowledged = [i for i in range(1000, 1020) if not isinstance(ask(PORT, "OBJ.PUT", i, "t", "mine"), Err)]
assert tally(R1, IDS, "FRESH") == {"kept": 100}
found = tally(R1, acknowledged, "FRESH")
verdict(
    reads.get("absent") or found.get("absent"),
    f"{reads.get('absent', 0)} saved objects read as absent, and {found.get('absent', 0)} acknowledged writes are not in the cluster",
)
