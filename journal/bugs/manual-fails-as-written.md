# Three lines of the manual did not work as written

**Status: fixed.**

**How it showed.** Found by an independent test that followed the manual as a new user, and by one of the connectors.

| The page | What happened | Fix |
|---|---|---|
| The proxy's sidecar | It dialled `NODE.liana`, but the installation certifies `NODE.liana.svc`, so the proxy exited | The certified name |
| Security | Its `redis-cli` dialled Redis's port | `-p 7379` |
| Migration | It offered PostgreSQL 13, which `liana follow` refuses | It says 14 |

**Cause.** No test ran those lines. The replication library demands 14, in the last two releases too.

**Tests.** `sidecar_example_fails_certificate_check.py` and `security_page_redis_cli_lacks_port.py` in `testing/defects/security` take the lines from the pages. The third has no test.

**Cost.** None.
