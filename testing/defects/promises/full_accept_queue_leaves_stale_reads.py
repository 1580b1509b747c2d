"""Remote leaders hang until their kernels' queues of connections are full. A large cluster's dials fill them
in a minute, and here the script does."""

import socket
import subprocess
import tomllib

from delayed_wan import hang_remote_leaders, heal_and_judge

reader = hang_remote_leaders()
with open("cluster.toml", "rb") as file:
    peers = [node["peer"] for node in tomllib.load(file)["node"] if "peer" in node and node["region"] != "c"]
for peer in peers:
    try:
        while True:
            socket.create_connection(peer.split(":"), 0.5).close()
    except TimeoutError:
        pass
try:
    heal_and_judge(reader)
finally:
    subprocess.run(["ss", "--listening", "--tcp", "--numeric"])
