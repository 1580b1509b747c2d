"""Two of seven leaders are dead, and one is removed. The command must end, since the others have room."""

import subprocess

from harness import PORT, dev, fault, liana, verdict

dev("--regions", "a", "--leaders", 7, "--shards", 14, "--survive", "node")
fault("kill", "a-leader-4")
fault("kill", "a-leader-5")
try:
    _, output = liana("reconfigure", "remove", "a-leader-4", "--connect", f"127.0.0.1:{PORT}", timeout=60)
except subprocess.TimeoutExpired as late:
    verdict(True, f"it still waits after 60 s: {late.stdout.decode()}")
else:
    verdict(False, output)
