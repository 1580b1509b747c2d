"""Two `liana follow`s of one database answer each other's heartbeats, so PostgreSQL never idles.

Promise: the command commits "while PostgreSQL is written" (docs/use/migration.md).

Cause: `Heartbeat::note` (tools/postgres/src/continuity.rs) takes every transaction but its own for a reason
to commit another, and so also the other command's heartbeat. With CONTROL=1 only one runs.
"""

from harness import os, serve, time, verdict
from pgtools import following, mapping, postgres, sql


def next_transaction():
    return int(sql("SELECT txid_snapshot_xmax(txid_current_snapshot())"))


serve()
postgres()
sql("CREATE TABLE t (id bigint PRIMARY KEY, v text); CREATE TABLE u (id bigint PRIMARY KEY, v text)")
mapping('[[objects]]\ntable = "t"\ntype = "t"\nid_space = 1\n')
following()
if not os.environ.get("CONTROL"):
    mapping('name = "second"\n[[objects]]\ntable = "u"\ntype = "u"\nid_space = 2\n')
    following()
time.sleep(3)
before = next_transaction()
time.sleep(5)
commits = next_transaction() - before
verdict(commits > 2, f"{commits} commits in 5 idle seconds")
