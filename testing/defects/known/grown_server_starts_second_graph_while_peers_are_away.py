"""A standalone server grows into three regions. Its disk is then replaced, and it restarts with its old command line while no peer reaches it.
Its inputs are those of a first start, so it begins a new graph on the same port.
"""

import harness
from nodes import *

IDS = range(100)
start = lambda: serve(f"{TMP}/data", "--peer-port", PORT + 2, "--cluster-port", PORT + 4, "--threads", 1)

server = start()
put(PORT, IDS, "kept")
grow(PORT, server)
for process in list(harness._procs):
    kill(process)
shutil.rmtree("data")
start()

absent = tally(PORT, IDS, "FRESH").get("absent", 0)
verdict(absent, f"{absent} saved objects read as absent")
