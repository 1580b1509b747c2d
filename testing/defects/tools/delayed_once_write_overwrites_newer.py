"""A TCP proxy holds a stock client's write with `ONCE`, and delivers it over a newer acknowledged one.

Promise: a write with the same key, sent again within five minutes, takes effect at most once.

Trigger: the client sends both attempts within a second, and the first arrives after 15 minutes. CONTROL=1
delivers it after one.

Cause: a stock client's command carries no time, and a shard forgets its keys.
"""

import time

from harness import C, serve
from long_wait import ENV, clock, judge, wait
from proxies import errors_in

assert serve(env=ENV).ok
# Keys are filed by periods of seven minutes. Whenever it is sent, an attempt of 280 s ago must still count.
for step in range(48 if clock else 0):
    if step < 29:
        first = ("OBJ.PUT", 100 + step, "t", "old", "ONCE", "key")
        assert not errors_in([C()(*first), C()("OBJ.PUT", 100 + step, "t", "new")])
    if step >= 19:
        C()("OBJ.PUT", 81 + step, "t", "old", "ONCE", "key")
        assert C()("OBJ.GET", 81 + step, "FRESH")[2] == b"new", "a key has not lasted its five minutes"
    clock.jump(14.5)
    time.sleep(0.3)

write = ("OBJ.PUT", 1, "t", "old", "ONCE", "key")
assert not errors_in([C()(*write), C()("OBJ.PUT", 1, "t", "new")])
wait()
judge(lambda: C()(*write))
