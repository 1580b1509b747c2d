"""A publication FOR ALL TABLES serves `liana follow` and another subscriber. `--finish` must not drop it."""

from harness import kill, liana, serve, verdict
from pgtools import caught_up, follow_args, following, mapping, postgres, sql

postgres()
serve()
sql("create table users(id bigint primary key, v int); create table orders(id int primary key)")
sql("create publication m for all tables")
sql("select pg_create_logical_replication_slot('s', 'pgoutput')")
mapping('name="m"\n[[objects]]\ntable="users"\ntype="user"\nid_space=0\n')
running = following()
sql("insert into users values (1, 1)")
assert caught_up(), "set-up: the row has not arrived"
kill(running)
code, output = liana(*follow_args("--finish"))
assert code == 0, output
left = sql("select count(*) from pg_publication")
verdict(left != "1", f"{left} publications are left")
