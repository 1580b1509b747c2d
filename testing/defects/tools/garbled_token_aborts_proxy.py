"""One read with a garbled token, from a user with the role `read`, aborts `liana proxy`, and so closes all
of its clients.

Promise: invalid input gets `ERR` and leaves the connection usable, through the proxy as at a follower;
and no input from a client crashes a process (SECURITY.md).

Trigger: `READ COUNT 1 upto TIMEOUT 500 SESSION timeout UPTO 1`. The link type `upto` need not be defined.
CONTROL=1 sends another garbled token.

Cause: `without_timeout` (tools/proxy/src/connection/read.rs) looks for the last word that reads
`TIMEOUT`. It takes the token for the option, and removes it with the keyword `UPTO`. `split_at_up_to`
then takes the link type for that keyword, and `ReadRequest::split_words` panics on the shortened item.
"""

import re
import time

from harness import CA, PORT, C, login, os, secure, verdict
from proxies import CONTROL, PROXY, proxy

passwords, _, _ = secure()
process = proxy(PORT, env={**os.environ, "LIANA_CA": CA, "LIANA_PASSWORD": passwords["read"]})
command = f"READ COUNT 1 upto TIMEOUT 500 SESSION {'garbled' if CONTROL else 'timeout'} UPTO 1".split()
assert login(passwords["read"])(*command).startswith("ERR")
c = C(PROXY)
assert c("AUTH", passwords["read"]) == "OK"
try:
    reply = c(*command)
except OSError as error:
    reply = repr(error)
time.sleep(3)
panic = re.search(r"panicked at (.*\n.*)", process.log())
verdict(
    process.poll() is not None or not reply.startswith("ERR"),
    f"the reply is {reply}, and the proxy's exit status {process.poll()}; {panic and panic[1]!r}",
)
