"""A primary hands its shard to a voter that turns out to need a snapshot. That voter's follower is stale
5 s after the heal, and does not say OVERLOADED.

Only the simulator has shown this, in one seed with shrunk limits, which any change in core/ can shift.
"""

import subprocess
from pathlib import Path

from harness import verdict

simulate = Path(__file__).resolve().parents[3] / "scripts/test/assertions.sh"
done = subprocess.run([simulate, "--shrink", "--seeds", "270115675"], capture_output=True, text=True)
broken = [line for line in (done.stdout + done.stderr).splitlines() if "broke Convergence" in line]
assert broken or done.returncode == 0, f"set-up: {done.stderr[-500:]}"
verdict(broken, broken[0][:200] if broken else "the seed passes")
