"""In a flood of deep pages, those with PRIORITY 99 are refused about as often as the others.

Promise OV-2 (docs/reference/protocol.md): the lowest priorities are shed first.

Trigger: that of deep_reads_are_not_shed.py. CONTROL=1 sends a twentieth of the load.

Cause: long walks have no thresholds of their own (journal/bugs/deep-reads-are-not-shed.md).
"""

from deep_pages import got
from harness import verdict

top, rest = (
    sum(error is not None for _, error in got[is_top]) / len(got[is_top]) for is_top in (True, False)
)
verdict(top > rest / 2, f"{top:.0%} of the reads with priority 99 were refused, and {rest:.0%} of the others")
