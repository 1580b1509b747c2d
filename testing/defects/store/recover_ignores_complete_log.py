"""A young standalone server loses an old table, and has a newer one that is intact. Its Raft logs still have every write. `liana recover`
keeps the newer table's objects, therefore does not replay the logs, and gives up the older objects.
"""

from cluster import *

DATA = f"{TMP}/data"


def write_and_stop(first):
    p = serve()
    w = Writer(first=first, most=400, pause=0)
    w.join()
    p.terminate()
    p.wait(30)
    return w


old = write_and_stop(1)
new = write_and_stop(10**6)
os.remove(min(t for t in graph_tables(DATA) if os.path.getsize(t) > 20000))
p = spawn(["serve", "--data", DATA, "--port", PORT, "--http-port", PORT + 1, "--memory", "64MiB"], "second.log")
recover = lambda *more: liana("recover", *more, "--connect", f"127.0.0.1:{PORT}")
assert until(lambda: "Lost:" in recover()[1], 20, 0.5), "set-up: nothing is lost"
rc, out = recover("--all", "--accept-loss")
assert rc == 0, out
found = [old.audit(), new.audit()]
verdict(found != [{"kept": 400}] * 2, f"after `liana recover`, the older objects are {found[0]}, and the newer ones {found[1]}")
