"""A `liana follow` that is caught up and then frozen keeps an idle PostgreSQL from shutting down.

Cause: a clean shutdown waits until each stream has confirmed the whole log, and the slot always stays before
its witness. With CONTROL=1 the command is not frozen.
"""

from harness import os, serve, signal, time, timed, verdict
from pgtools import PG_DIR, following, mapping, pg_stop, postgres, sql

serve()
postgres()
sql("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
mapping('[[objects]]\ntable = "t"\ntype = "t"\nid_space = 1\n')
command = following()
sql("INSERT INTO t VALUES (1, 'x')")
sql("CHECKPOINT")
time.sleep(17)
if not os.environ.get("CONTROL"):
    command.send_signal(signal.SIGSTOP)
_, ms = timed(pg_stop, PG_DIR, "fast")
command.send_signal(signal.SIGCONT)
verdict(ms > 3000, f"the shutdown took {ms:.0f} ms")
