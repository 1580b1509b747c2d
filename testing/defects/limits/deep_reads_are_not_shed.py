"""A leader that has too many reads beyond the cached part of lists now answers next to none of them, even at
PRIORITY 99, and each is refused only after 4.6 s. Before 6ec87403 it went on answering some, and refusals
took 0.4 to 1 s (it did not favour priority 99 much either).

Promise OV-2 (docs/reference/protocol.md): the lowest priority is shed first, once waits have been over 60 ms
for a fifth of a second "in a queue that does not empty, at the follower's thread or at one leader".

Trigger: 400 connections page deep into long lists, faster than the leader can answer. A tenth have PRIORITY
99, the rest 0 to 89. CONTROL=1 sends a twentieth of the load.

Cause: 6ec87403 counts only fills as a leader's wait (core/follower/src/overload/miss_wait.rs), so queries
never move its thresholds."""

from deep_pages import RATE, SECS, got
from harness import verdict

answered = sum(e is None for rs in got.values() for _, e in rs) // (SECS - 4)
waits = sorted(w for w, _ in got[True] + got[False])
median = waits[len(waits) // 2]
verdict(
    median > 3,
    f"of {RATE} reads a second, {answered} were answered, and the median reply took {median:.1f} s",
)
