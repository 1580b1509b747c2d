"""After `liana recover`, `liana follow --copy-again` leaves the inverses of rows that PostgreSQL has
deleted, and `--compare` says "0 differ". The `liana check --repair` that the runbook also asks for then
brings those rows' links back on both sides, for good.

Promise: `--copy-again` deletes the mapped items that have no row, and `--compare` finds any difference.

Trigger: a leader is lost with the `likes` side of links whose `liked_by` side is elsewhere. Ten rows are
deleted during the outage, and `liana follow` is stopped to be run with `--copy-again`. CONTROL=1 runs
`liana check --repair` first.

Cause: `keys_on_page` in tools/postgres/src/target/mod.rs looks only at lists of `rule.kind`, never at
those of `rule.inverse`, and both `delete_items_without_rows` and `--compare` take their keys from it. The
new slot begins after the deletes, so the stream never has them.
"""

import pgtools as pg
from harness import PORT, liana, verdict
from nodes import TwoLeaders, connect, healthy, run, saved, stop
from proxies import CONTROL

cluster = TwoLeaders()
pairs, deleted = cluster.pairs[:40], cluster.pairs[:10]
pg.postgres()
pg.sql(
    "CREATE TABLE likes (u bigint, p bigint, PRIMARY KEY (u, p)); INSERT INTO likes VALUES "
    + ",".join(map(str, pairs))
)
pg.mapping("""[[links]]
table = "likes"
type = "likes"
inverse = "liked_by"
id1 = { column = "u", id_space = 0 }
id2 = { column = "p", id_space = 0 }
""")
follower = pg.following()
assert pg.caught_up()
cluster.kill(cluster.source, "a-follower-1")
pg.sql(f"DELETE FROM likes WHERE (u, p) IN ({','.join(map(str, deleted))})")
stop(follower)
cluster.lose_and_recover_source()
healthy(PORT)


def repair():
    return run("check", "--repair", *connect(PORT))


if CONTROL:
    repair()
copy = pg.follow("--copy-again")
assert pg.until(lambda: "Following" in copy.log() or copy.poll() is not None, 60)
if copy.poll() is not None:
    assert "liana check --repair" in copy.log(), copy.log()
    repair()
    pg.following("--copy-again")
assert pg.caught_up()
status, compared = liana(*pg.follow_args("--compare"))


def has(*link):
    return bool(saved(PORT, "LINK.GET", *link, "FRESH")[2])


assert all(has(u, "likes", p) and has(p, "liked_by", u) for u, p in pairs[10:])
inverses = sum(has(p, "liked_by", u) for u, p in deleted)
repair()
whole = sum(has(u, "likes", p) for u, p in deleted)
verdict(
    inverses or whole,
    f"of 10 deleted rows, {inverses} are in liked_by after --copy-again; "
    f"--compare exits with {status} ({compared.strip()}); after the repair, {whole} are in likes too",
)
