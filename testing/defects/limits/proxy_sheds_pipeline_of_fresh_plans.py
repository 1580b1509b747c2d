"""With no fault and no load, `liana proxy` refuses a third of a pipeline of 300 small FRESH plans, which a
follower answers in under 2 s.

Promises: a connection to the proxy has a follower's promises, and `OVERLOADED` means more load than the
cluster can carry (PX-1, OV-1). docs/use/proxy.md lets commands wait only behind 16,384 unanswered ones,
4 MiB of writes or 32 MiB. This pipeline has 200 KB.

Trigger: plans of ten rounds with FRESH, in regions that are 150 ms apart, on a new connection.
CONTROL=1 sends them to the follower.

Cause: `ReadWindow` (tools/proxy/src/connection/reads.rs) starts at 64 reads and doubles only as they
are answered, however small they are. Two windows take 3.5 s, after which `Intake::refusal` sheds the
rest. The previous release's proxy does so too.
"""

import collections
import random
import time

from doors import CONTROL, MAX, PROXY, errors_in, proxy, start
from harness import PORT, C, enc, verdict

start("--followers", 2, "--shards", 6, rtt=150)
c, R = C(), random.Random(1)
c("LINK.DEFINE", "a")
c.many(enc("LINK.ADD", i, "a", R.randrange(1, 1000)) for i in range(1, 1000) for _ in range(5))
proxy(PORT)
later = [word for k in range(1, 10) for word in ("MERGE", f"@{k}", "a", MAX, MAX, 5)]
c, began = C(PORT if CONTROL else PROXY), time.time()
c.s.sendall(b"".join(enc("PLAN", "RANGE", i, "a", 0, 3, *later, "FRESH") for i in range(1, 301)))
errors = collections.Counter(it[0] for it in (errors_in(c.read()) for _ in range(300)) if it)
verdict(errors, f"of 300 plans, after {time.time() - began:.1f} s: {dict(errors) or 'no error'}")
