"""`liana follow` leaves a generated column out of every object without a word, and `--compare` finds no
difference.

Promise: `columns` defaults to "all but an `id` that is not hashed", "generated columns ... are refused",
and "If a table cannot be followed, the command says why" (docs/use/migration.md).

Trigger: a table with a stored generated column, and a mapping that lists no columns.

Cause: `read_table` (tools/postgres/src/source/catalog.rs) drops generated columns before `project` builds
the default list, so only one that the mapping names is refused. The script also holds if the command
refuses the table. With CONTROL=1 the column is an ordinary one.
"""

from harness import C, liana, os, serve, verdict
from pgtools import SPACE, caught_up, data, follow, follow_args, mapping, postgres, sql, until

serve()
postgres()
kind = "DEFAULT 30" if os.environ.get("CONTROL") else "GENERATED ALWAYS AS (price * count) STORED"
sql(
    f"CREATE TABLE orders (id bigint PRIMARY KEY, price int, count int, grand_total int {kind});"
    "INSERT INTO orders VALUES (1, 10, 3)"
)
mapping("""[[objects]]\ntable = "orders"\ntype = "order"\nid_space = 1\n""")
p = follow()
assert until(lambda: "Following" in p.log() or p.poll() is not None, 60)
if p.poll() == 1 and "grand_total" in p.log():
    verdict(False, p.log().strip())
assert caught_up(), p.log()
found = data(C(), SPACE + 1)
verdict(
    found.get("grand_total") != 30,
    f"the object is {found}, and --compare says {liana(*follow_args('--compare'))}",
)
