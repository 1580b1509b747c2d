"""A follower that has just started gives `OBJ.ADD ... HOME a` an id that is homed in another region, long
after that shard has moved.

Promise: docs/reference/promises.md: "`OBJ.ADD` and `OBJ.NEWID` give an id that is homed in the region of
`HOME` (by default the follower's)", and every promise holds while the cluster changes. The object keeps
that home for good.

Trigger: `liana reconfigure home` has given two of region a's shards to b, and has returned. Later a's
follower starts again with an empty data folder and the first cluster file, as every new pod of the Helm
chart does, and a stock client reconnects at once and adds an object without `ONCE`. There is no fault.
In the control, the follower keeps its data folder, and so its saved config.

Cause: the follower picks the shard when it parses the command, by the cluster file's config, and sends
the write on when it has reached a leader (core/follower/src/session/new_ids.rs). The shard does not
check the home of an add that has no key. Only writes with `ONCE` wait for a leader's config
(`no_leader_yet` in core/follower/src/session/input.rs).
"""

import collections
import time

from harness import PORT, C, Err, verdict
from new_pods import CONTROL, OTHER_PORT, replace_follower, start
from nodes import connect, healthy, run, until

start("--shards", 9)
other = C(OTHER_PORT)
run("reconfigure", "home", "b", 0, 3, *connect(PORT))
time.sleep(10)
homes = collections.Counter()
for _ in range(12):
    replace_follower(keeps_folder=CONTROL)
    reply = until("the follower answers", lambda: C()("OBJ.ADD", "t", "x", "HOME", "a"), every=0.002)
    homes["refused" if isinstance(reply, Err) else other("LOCATE", reply[0])[1].decode()] += 1
    healthy(PORT)
verdict(set(homes) - {"a", "refused"}, f"the homes of 12 objects that were added with HOME a: {dict(homes)}")
