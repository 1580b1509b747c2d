"""One large value in a column that is not mapped stops `liana follow` for all tables, at every restart.

Promise: it stops for "data over 1 MiB" and then "names the row", and carries on when a column that is not
mapped changes (docs/use/migration.md). Here the mapped data has 20 bytes, and the error names no table,
row or remedy.

Trigger: a row with a `bytea` of 65 MiB that the mapping leaves out. PostgreSQL sends it in hexadecimal.

Cause: `pg_walstream` refuses a message over 128 MiB (`MAX_MESSAGE_LEN`), and `ChangeStream::next`
(tools/postgres/src/source/stream.rs) passes that on. The slot cannot pass the row, so PostgreSQL's log
grows until somebody thinks of `--copy-again`. With CONTROL=1 the value has 60 MiB.
"""

from harness import C, os, serve, verdict
from pgtools import SPACE, caught_up, data, follow, following, mapping, postgres, sql

serve()
postgres()
sql("CREATE TABLE files (id bigint PRIMARY KEY, title text, body bytea)")
mapping("""[[objects]]\ntable = "files"\ntype = "file"\nid_space = 1\ncolumns = ["title"]\n""")
p = following()
sql(
    f"INSERT INTO files VALUES (1, 'video', convert_to(repeat('x', "
    f"{60 if os.environ.get('CONTROL') else 65} << 20), 'UTF8'))"
)
sql("INSERT INTO files VALUES (2, 'note', 'x')")
if not caught_up():
    p = follow()
    if not caught_up():
        verdict("files" not in p.log(), "it stops, and again after a restart: " + p.log().splitlines()[-1])
found = data(C(), SPACE + 2)
verdict(found != {"title": "note"}, f"the next row is {found}")
