"""In a SQL_ASCII database, one byte that is not UTF-8, in a column that is not mapped, ends `liana follow`
at every start.

Promise: "A column that is not mapped is added, changed or dropped: Carries on", and a row that does not
fit is named (docs/use/migration.md). The copy of the same row succeeds. The error names no table, row
or remedy.

Trigger: an old application writes Latin-1 to such a column. CONTROL=1 writes ASCII.

Cause: the stream's `client_encoding` is UTF8, so PostgreSQL validates every column that it sends, and
the publication has them all (tools/postgres/src/source/stream.rs). SQLSTATE 22021 was unknown to
retry.rs.
"""

from harness import C, os, serve, verdict
from pgtools import SPACE, data, follow, following, mapping, postgres, sql, until

serve()
postgres("-E", "SQL_ASCII", "--locale=C")
sql("CREATE TABLE t (id bigint PRIMARY KEY, n int, note text); INSERT INTO t VALUES (1, 1, E'caf\\xe9')")
mapping('[[objects]]\ntable = "t"\ntype = "t"\nid_space = 1\ncolumns = ["n"]\n')
p = following()
sql("INSERT INTO t VALUES (2, 2, " + ("'cafe')" if os.environ.get("CONTROL") else "E'caf\\xe9')"))


def has_come():
    return data(C(), SPACE + 2) == {"n": 2}


assert until(lambda: has_come() or p.poll() is not None), p.log()
if not has_come():
    p = follow()
    assert until(lambda: has_come() or p.poll() is not None), p.log()
verdict(
    not has_come(),
    f"Liana has {data(C(), SPACE + 2)}, and the command last said: {' '.join(p.log().splitlines()[-2:])}",
)
