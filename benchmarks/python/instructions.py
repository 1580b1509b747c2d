"""Counts the instructions that a follower's thread spends on a read, with Valgrind. Unlike a time, the count hardly
depends on what else the machine is doing.

Usage: instructions.py LIANA PORT
PLAIN_ONLY=1 leaves out the atomic reads, which an earlier release lacks.
"""

import itertools
import os
import re
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

liana, port = sys.argv[1], int(sys.argv[2])
IDS = 1000


def encode(text):
    return b"*%d\r\n" % len(text.split()) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in text.encode().split())


def send(commands, depth):
    """An ECHO marks the end of a pipeline's replies. The reply to a single command is small, and comes whole."""
    marker, end = (["ECHO done"], b"done\r\n") if depth > 1 else ([], b"\r\n")
    for first in range(0, len(commands), depth):
        connection.sendall(b"".join(map(encode, commands[first : first + depth] + marker)))
        replies = b""
        while not replies.endswith(end):
            replies += connection.recv(1 << 20)
        assert not re.search(rb"(?m)^-[A-Z]+ ", replies), replies[:200]


def measure(title, commands, depth):
    control = lambda flag: subprocess.run(["callgrind_control", flag, str(server.pid)], check=True, capture_output=True)
    control("--zero")
    send(commands, depth)
    control("--dump")
    dumps = list(folder.glob("out.*-*"))
    texts = [dump.read_text() for dump in dumps]
    count = sum(int(re.search(r"totals: (\d+)", text)[1]) for text in texts if "follower::worker::Worker" in text)
    for dump in dumps:
        dump.unlink()
    print(f"{count / len(commands):8.0f} instructions for {title}", flush=True)


def render(id):
    return f"READ {f'OBJ {id} ' * 5} {f'RANGE {id} likes 0 10 ' * 2} {f'COUNT {id} likes ' * 3}"


def spread_items(id):
    ids = [(id + 97 * step) % IDS for step in range(10)]
    return ("OBJ {} " * 5 + "RANGE {} likes 0 10 " * 2 + "COUNT {} likes " * 3).format(*ids)


with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    valgrind = ["valgrind", "-q", "--tool=callgrind", "--separate-threads=yes", f"--callgrind-out-file={folder}/out"]
    flags = ["--data", folder / "data", "--port", str(port), "--threads", "1", "--memory", "512MiB"]
    with subprocess.Popen([*valgrind, liana, "serve", *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as server:
        try:
            while not server.stdout.readline().startswith(b"ready"):
                assert server.poll() is None, "the server has ended"
            connection = socket.create_connection(("127.0.0.1", port))
            send(["LINK.DEFINE likes"], 1)
            send([f"OBJ.PUT {id} post {'x' * 200}" for id in range(IDS)], 100)
            send([f"LINK.ADD {id} likes {id2}" for id in range(IDS) for id2 in range(10)], 100)
            send([render(id) for id in range(IDS)], 16)
            measure("a hit of OBJ.GET, in pipelines of 160", [f"OBJ.GET {id % IDS}" for id in range(320_000)], 160)
            measure("a READ of ten hits, in pipelines of 16", [render(id % IDS) for id in range(32_000)], 16)
            measure("a READ of ten hits, by itself", [render(id % IDS) for id in range(10_000)], 1)
            if not os.environ.get("PLAIN_ONLY"):
                # The ledgers of all shards then need something of each other.
                send(["MULTI", *(f"OBJ.PUT {id} post {'x' * 200} ISOLATED" for id in range(IDS)), "EXEC"], IDS + 2)
                for name, option in itertools.product(["READ", "PLAN"], ["", " ATOMIC"]):
                    spread = [f"{name} {spread_items(id)}{option}" for id in range(IDS)]
                    send(spread, 16)
                    measure(f"a {name}{option} of ten ids, in pipelines of 16", spread * 16, 16)
                    measure("the same, by itself", spread * 8, 1)
            measure("a miss of OBJ.GET, in pipelines of 32", [f"OBJ.GET {IDS + id}" for id in range(32_000)], 32)
        finally:
            server.kill()
