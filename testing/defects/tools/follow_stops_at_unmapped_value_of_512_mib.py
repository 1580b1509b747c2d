"""A `bytea` of 512 MiB or more in a column that is not mapped ends `liana follow`, at every start, with no
table or remedy named.

Promise: "A column that is not mapped ... Carries on. A row with over 64 MiB in such columns makes it
copy the tables again" (docs/use/migration.md); "`liana follow` gets past a huge value in a column that
is not mapped" (CHANGELOG.md).

Trigger: one such value, of the 1 GiB that PostgreSQL allows. CONTROL=1 makes it 70 MiB. It needs about
2 GiB of memory.

Cause: the publication has every column, so PostgreSQL prints the value in hex, which passes its own
limit of 1 GiB. The error is XX000 "invalid memory alloc request size", and tools/postgres/src/retry.rs
knew only the library's own refusal.
"""

from harness import C, os, serve, verdict
from pgtools import SPACE, data, follow, following, mapping, postgres, sql, until

serve()
postgres()
sql("CREATE TABLE t (id bigint PRIMARY KEY, n int, video bytea); INSERT INTO t VALUES (1, 1)")
mapping('[[objects]]\ntable = "t"\ntype = "t"\nid_space = 1\ncolumns = ["n"]\n')
p = following()
sql(f"INSERT INTO t VALUES (2, 2, repeat('x', {70 if os.environ.get('CONTROL') else 513} << 20)::bytea)")
sql("UPDATE t SET n = 77 WHERE id = 1")


def has_come():
    return data(C(), SPACE + 1) == {"n": 77}


assert until(lambda: has_come() or p.poll() is not None, 90), p.log()
if not has_come():
    p = follow()
    assert until(lambda: has_come() or p.poll() is not None, 90), p.log()
verdict(
    not has_come(),
    f"Liana has {data(C(), SPACE + 1)}, and the command last said: {' '.join(p.log().splitlines()[-2:])}",
)
