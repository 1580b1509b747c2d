"""On PostgreSQL 16.1, a deleted row's link stays in Liana if its id column was added with a default. PG_BIN
must name that release.

Promise: "PostgreSQL 13 or later", "Nothing is lost", and `--wait` (docs/use/migration.md).

Trigger: `ADD COLUMN team bigint NOT NULL DEFAULT 7` on a table with rows, long before the copy; `REPLICA
IDENTITY FULL`, as the command asks; then a DELETE of such a row.

Cause: the root is PostgreSQL's. That release sends null for such a column in the old row, which later
minor releases do not. `row_changes` (tools/postgres/src/changes.rs) takes a null id for "no link", even
in a NOT NULL column, and deletes nothing. The script also holds if the command refuses the server or
stops. With CONTROL=1 the column was there from the start.
"""

from harness import C, os, serve, verdict
from pgtools import SPACE, caught_up, follow, mapping, pg, postgres, sql, until

serve()
postgres()
print(pg("postgres", "-V"))
add, fill = "ALTER TABLE users ADD team bigint NOT NULL DEFAULT 7", "INSERT INTO users (id) VALUES (1), (2)"
sql("CREATE TABLE users (id bigint PRIMARY KEY); ALTER TABLE users REPLICA IDENTITY FULL")
sql(f"{add}; {fill}" if os.environ.get("CONTROL") else f"{fill}; {add}")
mapping(
    """[[links]]\ntable = "users"\ntype = "member"
id1 = { column = "team", id_space = 2 }
id2 = { column = "id", id_space = 1 }\n"""
)
p = follow()
assert until(lambda: "Following" in p.log() or p.poll() is not None, 60)
sql("DELETE FROM users WHERE id = 2")
if not caught_up():
    verdict(False, "`liana follow` stopped: " + p.log().splitlines()[-1])
members = [link[0] - SPACE for link in C()("LINK.RANGE", 2 * SPACE + 7, "member", 0, 10, "FRESH")[-1]]
verdict(members != [1], f"--wait succeeds; PostgreSQL has the members [1], and Liana has {members}")
