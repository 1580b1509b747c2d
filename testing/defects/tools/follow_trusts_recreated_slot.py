"""After a failover of PostgreSQL, `liana follow` accepts a slot that has been made anew, and is wrong in
silence.

Promise: "The slot is lost, or PostgreSQL goes back to an earlier state, as in a restore, or a failover
without a synchronised slot: Stops", and "Nothing is lost" (docs/use/migration.md).

Trigger: an asynchronous standby lags, and is promoted. The operator, or a failover manager that keeps
permanent slots, creates a slot of the same name there. The new slot begins before Liana's checkpoint,
which has followed other tables' log on the old primary. No mapped table is written between those two
positions. A supervisor restarts the command.

Cause: `Commits::new` (tools/postgres/src/continuity.rs) takes every position before the slot's for
"confirmed to this very log", and `check_slot` (follow.rs) accepts any slot between the copy and the
checkpoint. Neither holds for a new slot. With CONTROL=1 nobody makes the slot again, and the command
stops.
"""

import time

from harness import C, liana, os, serve, verdict
from pgtools import (
    PG_DIR,
    PG_PORT,
    SPACE,
    URL,
    caught_up,
    data,
    follow,
    follow_args,
    following,
    mapping,
    pg,
    pg_start,
    pg_stop,
    postgres,
    sql,
    until,
)

serve()
postgres()
sql(
    "CREATE TABLE users (id bigint PRIMARY KEY, name text); CREATE TABLE events (t text);"
    "INSERT INTO users VALUES (1, 'old')"
)
mapping("""[[objects]]\ntable = "users"\ntype = "user"\nid_space = 1\n""")


def busy(rows):
    return sql(f"INSERT INTO events SELECT 'x' FROM generate_series(1, {rows})")


p = following()
STANDBY = PG_DIR + "-standby"
pg("pg_basebackup", "-d", URL, "-D", STANDBY, "-R", "-c", "fast", "--no-sync")
pg_start(STANDBY, f"-p {PG_PORT + 1}")


def standby(text):
    return pg("psql", URL.replace(str(PG_PORT), str(PG_PORT + 1)), "-XAtqc", text)


busy(1)
assert until(lambda: standby("SELECT count(*) FROM events") == "1")
pg_stop(STANDBY, "fast")  # From here on it lags.

sql("INSERT INTO users VALUES (2, 'lost in the failover')")
busy(5000)
assert caught_up(), p.log()
pg_stop()

pg_start(STANDBY)
pg("pg_ctl", "-D", STANDBY, "-w", "promote")
sql("UPDATE users SET name = 'new' WHERE id = 1")
if not os.environ.get("CONTROL"):
    sql("SELECT pg_create_logical_replication_slot('liana', 'pgoutput')")
busy(20000)
time.sleep(3)
if p.poll() is not None:
    print("It stopped at first:", p.log().splitlines()[-1])
    p = follow()
    until(lambda: "Following" in p.log() or p.poll() is not None)
sql("INSERT INTO users VALUES (3, 'later')")
if not caught_up():
    verdict(False, "`liana follow` stopped: " + p.log().splitlines()[-1])
c = C()
found = {id: (data(c, SPACE + id) or {}).get("name") for id in (1, 2, 3)}
status = liana(*follow_args("--status"))[0]
verdict(
    found != {1: "new", 2: None, 3: "later"},
    f"--wait succeeds and --status exits with {status}; Liana needs 1 = 'new' and no 2, and has {found}",
)
