"""A key is imported again during its purge. The import finds the old record, which the purge then deletes."""

import time

from harness import PORT, TMP, C, liana, serve, verdict

FIRST, SECOND, ID = "08c5073f1196a1fd", "3975b079517ec47b", 8910577446119598820


def load(rows: str, *flags: str) -> int:
    with open(f"{TMP}/rows.csv", "w") as file:
        file.write(rows)
    return liana("import", "--connect", f"127.0.0.1:{PORT}", *flags, f"{TMP}/rows.csv")[0]


def load_user(key: str) -> int:
    return load(f"id,data\n{key},{key}\n", "--objects", "user", "--id-space", "user")


serve()
db = C()
# The purge takes a few seconds over these links, and comes to the record after them.
likes = "id1,id2\n" + "".join(f"{FIRST},{post}\n" for post in range(30_000))
assert load(likes, "--links", "likes", "--no-inverse", "--id1-space", "user") == 0
db("OBJ.PURGE", ID)
assert load_user(FIRST) == 0
deadline = time.time() + 30
while db("LINK.COUNT", ID, "liana_key", "FRESH")[1] and time.time() < deadline:
    time.sleep(0.1)
status = load_user(SECOND)
owner = db("OBJ.GET", ID, "FRESH")[2].decode()
verdict(
    owner != FIRST,
    f"a second key's import exited with {status}, and the object is that of {owner}",
)
