"""In a SQL_ASCII database, a column that is not mapped, and whose name is Latin-1, ends `liana follow` at
every start. With PREFIX=1, so does another application's logical message with such a prefix.

Promise: "A column that is not mapped is added, changed or dropped: Carries on" (docs/use/migration.md). The
error names no table or remedy. CONTROL=1 uses ASCII."""

from harness import C, os, serve, verdict
from pgtools import SPACE, data, follow, following, mapping, postgres, sql, until

serve()
postgres("-E", "SQL_ASCII", "--locale=C")
sql("CREATE TABLE t (id bigint PRIMARY KEY, n int)")
mapping('[[objects]]\ntable = "t"\ntype = "t"\nid_space = 1\ncolumns = ["n"]\n')
p = following()
name = "grosse" if os.environ.get("CONTROL") else "gr\\xf6sse"
if os.environ.get("PREFIX"):
    sql(f"SELECT pg_logical_emit_message(true, E'{name}', 'x')")
else:
    sql(f"DO $$ BEGIN EXECUTE E'ALTER TABLE t ADD \"{name}\" int'; END $$")
sql("INSERT INTO t VALUES (2, 2)")


def has_come():
    return data(C(), SPACE + 2) == {"n": 2}


assert until(lambda: has_come() or p.poll() is not None), p.log()
if not has_come():
    p = follow()
    assert until(lambda: has_come() or p.poll() is not None), p.log()
verdict(not has_come(), f"the command last said: {' '.join(p.log().splitlines()[-2:])}")
