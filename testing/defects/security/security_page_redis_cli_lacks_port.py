"""The first command of docs/operate/security.md (Getting in) cannot connect: it names no port, so redis-cli
dials 6379.

Promise: that page. Trigger: the command as printed, against a follower on the default port. CONTROL=1
adds `-p 7379`.
"""

import os
import re
import subprocess

import harness as h

h.PORT = 7379
passwords, _, _ = h.secure()
command = re.search(
    r"^REDISCLI_AUTH=[^#]*", open(f"{os.environ['LIANA_SOURCE']}/docs/operate/security.md").read(), re.M
)[0]
command = command.replace("HOST", "127.0.0.1") + (" -p 7379" if os.environ.get("CONTROL") else "") + " PING"
login = dict(os.environ, PASSWORD=passwords["read"])
result = subprocess.run(
    command, shell=True, cwd=os.path.dirname(h.CA), env=login, capture_output=True, text=True
)
h.verdict("PONG" not in result.stdout, (result.stdout + result.stderr).strip())
