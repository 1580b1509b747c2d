"""The proxy's sidecar, with the values of docs/use/proxy.md, cannot connect to a cluster that was installed
as docs/operate/install.md says.

Promise: docs/use/proxy.md (As a sidecar in Kubernetes), with docs/operate/install.md (Kubernetes).
Trigger: the one page names each host `NODE.liana.svc`, and the other connects to `NODE.liana`. Kubernetes
resolves both, but only the first is in the certificate. The proxy exits, so the application's pod never
starts. CONTROL=1 connects to the hosts of `init`. Cause: `liana proxy` checks the name in `--connect`,
while `liana status` and the other commands accept any name for a follower. This needs root, for an
/etc/hosts of its own.
"""

import os
import re
import subprocess
import sys

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, HAS_OWN_MOUNTS="1")
    )

import harness as h


def page(name):
    return open(f"{os.environ['LIANA_SOURCE']}/docs/{name}.md").read()


host = re.search(r"--follower virginia=(\S+)", page("operate/install"))[1]
seed = host if os.environ.get("CONTROL") else re.search(r'connect: \["([^:"]+)', page("use/proxy"))[1]
with open(f"{h.TMP}/hosts", "w") as file:
    file.write(f"127.0.0.1 localhost {host} {seed}\n")
subprocess.run(["mount", "--bind", f"{h.TMP}/hosts", "/etc/hosts"], check=True)

cluster = ["--cluster", f"{h.TMP}/c.toml"]
code, output = h.liana(
    "init",
    "--survive",
    "nothing",
    "--shards",
    4,
    "--leader",
    f"virginia=127.0.0.1:{h.PORT + 2}",
    "--follower",
    f"virginia={host}:{h.PORT}",
    *cluster,
)
assert code == 0, output
for node in "virginia-leader-1", "virginia-follower-1":
    h.spawn(
        [
            "serve",
            *cluster,
            "--node",
            node,
            "--data",
            f"{h.TMP}/{node}",
            "--keys",
            f"{h.TMP}/c.keys",
            "--bind",
            "127.0.0.1",
            "--memory",
            "32MiB",
        ],
        f"{node}.log",
    )
assert h.liana("bootstrap", *cluster)[0] == 0
login = dict(os.environ, LIANA_CA=h.CA, LIANA_PASSWORD=re.search(r"read +(\w{40})", output)[1])
proxy = h.ready(
    h.spawn(["proxy", f"--connect={seed}:{h.PORT}", f"--port={h.PORT + 10}"], "proxy.log", env=login), 30
)
h.verdict(not proxy.ok, proxy.log().strip().splitlines()[0][:170])
