"""A `liana proxy` that wakes from a long freeze makes a write with `ONCE` a second time, over a newer
acknowledged one.

Promise: a connection to the proxy has a follower's promises, and a client's own key makes its retries
safe (docs/use/proxy.md). A follower that wakes from a freeze makes no write that has waited in its
sockets (journal/bugs/frozen-follower-repeats-once-write.md). No other party holds the write here.

Trigger: the proxy is stopped. A stock client sends it a keyed write, gives up after six seconds, repeats
the write through another proxy, and then writes a newer value. The first proxy is resumed after 15
minutes. CONTROL=1 resumes it after one.

Cause: the proxy does not notice its own freeze. It dates a command by when it reads it (`note_received`
in tools/proxy/src/connection/input.rs), and sends it under a new lease of its own.
"""

import time

from harness import PORT, C, enc, serve
from long_wait import ENV, freeze, judge, wait
from proxies import PROXY, errors_in, proxy

assert serve(env=ENV).ok
frozen, _ = proxy(PORT, env=ENV, start_new_session=True), proxy(PORT, port=PROXY + 1, env=ENV)
first, second, write = C(PROXY), C(PROXY + 1), ("OBJ.PUT", 1, "t", "old", "ONCE", "key")
assert not errors_in(first("OBJ.PUT", 1, "t", "first"))
resume = freeze(frozen)
first.s.sendall(enc(*write))
time.sleep(6)
first.f.close(), first.s.close()
assert not errors_in([second(*write), second("OBJ.PUT", 1, "t", "new")])
wait()
judge(resume)
