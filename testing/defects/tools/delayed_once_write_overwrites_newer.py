"""A TCP proxy holds a stock client's write with `ONCE`, and delivers it over a newer acknowledged one.

Promise: a write with the same key, sent again within five minutes, takes effect at most once.

Trigger: the client sends both attempts within a second, and the first arrives after 15 minutes. CONTROL=1
delivers it after one.

Cause: a stock client's command carries no time, and a shard forgets its keys.
"""

from harness import C, serve
from long_wait import ENV, judge, wait
from proxies import errors_in

assert serve(env=ENV).ok
write = ("OBJ.PUT", 1, "t", "old", "ONCE", "key")
assert not errors_in([C()(*write), C()("OBJ.PUT", 1, "t", "new")])
wait()
judge(lambda: C()(*write))
