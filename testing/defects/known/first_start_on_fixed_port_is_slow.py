"""A first `liana serve` should be ready in well under a second."""

import time

from harness import serve, verdict

began = time.monotonic()
assert serve().ok
seconds = time.monotonic() - began
verdict(seconds > 1, f"it was ready after {seconds:.1f} s")
