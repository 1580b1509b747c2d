"""`liana reconfigure add` cannot write the node's file. It must not have added the node, for which a later
power cut would wait. CONTROL=1 adds `--dry-run`.
"""

import os
import time

import harness as h

os.environ["LIANA_CONNECT"] = f"127.0.0.1:{h.PORT}"
# Without proofs, a restart is as a reboot.
os.environ["LIANA_PROOF"] = "none"
h.dev("--regions", "a,b,c")
addresses = ["--address", f"127.0.0.1:{h.PORT + 800}", "--http", f"127.0.0.1:{h.PORT + 801}", "--no-wait"]
last = ["--dry-run"] if os.environ.get("CONTROL") else ["--write", f"{h.TMP}/no-such-folder/new.toml"]
code, output = h.liana(
    "reconfigure", "add", "a-leader-2", "--role", "leader", "--region", "a", *addresses, *last
)
assert code or os.environ.get("CONTROL"), output
is_added = "a-leader-2" in h.liana("reconfigure", "file")[1]

for action in "kill", "start":
    for region in "abc":
        assert h.fault(action, region)[0] == 0
began, reply = time.time(), h.Err("no answer")
while isinstance(reply, h.Err) and time.time() < began + 30:
    time.sleep(0.5)
    try:
        reply = h.C()("OBJ.PUT", 1, "post", "x")
    except OSError:
        pass
write = f"gets {reply[:60]!r}" if isinstance(reply, h.Err) else "is saved"
h.verdict(
    is_added, f"it exited with {code}; the node was added: {is_added}; after a power cut a write {write}"
)
