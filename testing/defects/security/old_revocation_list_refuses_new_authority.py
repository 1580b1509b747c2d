"""The Python client gets the new ca.pem of a rotation, and keeps the ca.crl from before it."""

import os
import runpy
import shutil
import socket
import ssl
from pathlib import Path

from harness import CA, PORT, TMP, is_ready, kill, liana, secure, verdict

_, nodes, start = secure()
os.mkdir(f"{TMP}/app")
shutil.copy(f"{TMP}/c.keys/ca.crl", f"{TMP}/app")
for step in ("add", "switch"):
    assert liana("keys", "--keys", f"{TMP}/c.keys", "ca", step)[0] == 0
for name, node in nodes.items():
    kill(node)
    start(name)
assert is_ready(30)

# This part of the client needs none of its dependencies.
module = Path(__file__).resolve().parents[3] / "clients/python/src/liana/_io/revocations.py"
authority = shutil.copy(CA, f"{TMP}/app")
context = ssl.create_default_context(cafile=authority)
client = runpy.run_path(str(module))
try:
    stream = context.wrap_socket(socket.create_connection(("127.0.0.1", PORT)), server_hostname="localhost")
    client["refuse_if_listed"](stream, client["read_lists"](authority, None))
except ssl.SSLCertVerificationError as error:
    verdict(True, f"the follower was refused: {error}")
verdict(False, "the follower was accepted")
