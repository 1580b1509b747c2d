# HTTP breaks the connection on a legal block of escaped data

**This is open.** Found by an independent test of the clients and connectors.

**How it shows.** A block of 2 MiB of control characters ends in a broken pipe. The same block of letters is made.

**Cause.** JSON takes six bytes for such a character, and [a body may have 7 MiB](../../server/http/src/api/mod.rs), which was chosen for one object. The server closes the connection while the client is still sending.

**No fix has been tried.** A limit of 25 MiB would take every legal block, but each request could then hold that much of `--client-memory`. In `data_base64`, 4 MiB fit.

**Expected failure.** `known/http_refuses_block_of_escaped_data.py`.
