"""A standalone server is killed under load, so its tables hold unfinished purges, and the rows of long lists. It loses the table in which those
were deleted. `liana recover` brings the stale rows back, and they must not undo the later writes, which lie in an intact table.
"""

from cluster import *

DATA, USERS, POSTS = f"{TMP}/data", range(1, 201), range(1001, 1151)
PAIRS = [(user, post) for user in USERS for post in POSTS]
tables = lambda: graph_tables(DATA)
links = lambda c, id, type: {link[0]: link[1] for link in c("LINK.RANGE", id, type, 0, 2000, "FRESH")[2]}
is_cleared = lambda: all(C()("LINK.COUNT", user, "likes", "FRESH")[1] == 0 for user in USERS)
# A complete log would be replayed instead, and with little memory each run would write several tables.
FLAGS = ["--port", PORT, "--http-port", PORT + 1, "--memory", "2GiB", "--raft-log-size", "1KiB", "--raft-log-age", 1]
start = lambda: ready(spawn(["serve", "--data", DATA, *FLAGS], "first.log"))
# A table that has little but deletions is compacted at once.
add_ballast = lambda: C().many(enc("OBJ.PUT", 10**6 + n, "ballast", "") for n in range(80_000))


def restart(p):
    "Moves what was written since the last start to a table of its own."
    before = tables()
    kill(p)
    return start(), tables() - before


def metric(name: str) -> int:
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=30)
    connection.request("GET", "/metrics")
    return int(re.findall(rf"^{name} (\d+)", connection.getresponse().read().decode(), re.M)[0])


def lose_table():
    "Returns false if a compaction has spoilt the set-up."
    shutil.rmtree(DATA, ignore_errors=True)
    p = start()
    add_ballast()
    c = C()
    assert c("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
    c.many(enc("LINK.ADD", user, "likes", post, "TIME", 1) for user, post in PAIRS)
    c.many(enc("LINK.CLEAR", user, "likes") for user in USERS)
    p, _ = restart(p)
    assert until(is_cleared, 40, 0.2), "set-up: the purges do not finish"
    add_ballast()
    # The store's only table gets a new name when it is compacted, soon after the start.
    unfinished = tables()
    p, finished = restart(p)
    C().many(enc("LINK.ADD", user, "likes", post, "TIME", 2) for user, post in later)
    p, newest = restart(p)
    kill(p)
    if not len(unfinished) == len(finished) == len(newest) == 1 or tables() != unfinished | finished | newest:
        return False
    os.remove(*finished)
    return True


# Half of the lists then fit in their heads, and the others have rows of their own.
later = {(user, post) for user in USERS for post in random.sample(POSTS, 20 if user % 2 else 100)}
assert any(lose_table() for _ in range(8)), "set-up: it was spoilt each time"
p = spawn(["serve", "--data", DATA, *FLAGS], "second.log")
recover = lambda *more: liana("recover", *more, "--connect", f"127.0.0.1:{PORT}")
assert until(lambda: "Lost:" in recover()[1], 20, 0.5), "set-up: nothing is lost"
rc, out = recover("--all", "--accept-loss")
assert rc == 0, out
time.sleep(10)
assert until(lambda: metric("liana_purges_unfinished") == 0, 60, 0.5), "the purges that came back do not finish"
# Only a purge that has come back deletes anything, and only stale rows. The long lists alone have under a third of those.
deletes, stale = metric("liana_purge_deletes_total"), len(PAIRS) - len(later)
assert deletes > stale / 2, f"set-up: only {deletes} of {stale} stale links came back with their purges"
c = C()
forward = {(user, post): at for user in USERS for post, at in links(c, user, "likes").items()}
inverse = {(user, post): at for post in POSTS for user, at in links(c, post, "liked_by").items()}
undone = [sum(side.get(pair) != 2 for pair in later) for side in (forward, inverse)]
cleared = [len(side.keys() - later) for side in (forward, inverse)]
verdict(any(undone), f"of {len(later)} later links, {undone} are wrong on the two sides, and {cleared} cleared links are back")
