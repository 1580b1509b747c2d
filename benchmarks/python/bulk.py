#!/usr/bin/env python3
"""Usage: bulk.py PID FOLDER LINKS COMMAND...

Times an import into the `liana dev` that has this PID and FOLDER/dev. Users follow 20 others on average, and
a few users have most of the fans. The rows are in no order. The time ends when every region has given the
right counts for a sample of users.
"""

import os
import random
import re
import socket
import subprocess
import sys
import time
from multiprocessing import Pool
from pathlib import Path

from probes import cpu_seconds, proc_field

ROWS_PER_PART = 250_000
SAMPLE = range(1, 201)
MIB = 1 << 20


def make_part(arguments: tuple[int, int]) -> tuple[bytes, list[tuple[int, int]]]:
    """Returns some lines of the file, and those of their links that lead to the sample."""
    rows, users = arguments
    draw = random.Random().random
    links = [(1 + int(draw() * users), 1 + int(draw() ** 3 * users)) for _ in range(rows)]
    lines = "".join(f"{fan},{user},{1_700_000_000_000 + int(draw() * 1e11)}\n" for fan, user in links)
    return lines.encode(), [link for link in links if link[1] in SAMPLE]


def make_file(path: Path, rows: int) -> list[int]:
    """Returns how many fans each user of the sample has."""
    fans: dict[int, set[int]] = {user: set() for user in SAMPLE}
    parts = [(min(ROWS_PER_PART, rows - first), rows // 20 + 1) for first in range(0, rows, ROWS_PER_PART)]
    with path.open("wb") as file, Pool(8) as pool:
        file.write(b"id1,id2,time\n")
        for lines, links in pool.imap(make_part, parts):
            file.write(lines)
            for fan, user in links:
                fans[user].add(fan)
    return [len(fans[user]) for user in SAMPLE]


def await_counts(followers: list[tuple[str, str]], expected: list[int]) -> None:
    """Any answer but a refusal must be right."""
    items = " ".join(f"COUNT {user} fans" for user in SAMPLE)
    while followers:
        connections = [socket.create_connection((host, int(port))) for host, port in followers]
        for connection in connections:
            connection.sendall(f"READ {items} FRESH\r\nQUIT\r\n".encode())
        replies = [connection.makefile("rb").read() for connection in connections]
        followers = [
            it for it, reply in zip(followers, replies, strict=True) if re.search(rb"-UNAV|-OVERL", reply)
        ]
        for reply in (reply for reply in replies if not re.search(rb"-UNAV|-OVERL", reply)):
            assert [int(count) for count in re.findall(rb":\d+\r\n:(\d+)", reply)] == expected, reply[:200]


def nodes_under(pid: str, role: str) -> list[str]:
    children = [
        child for it in Path(f"/proc/{pid}/task").glob("*/children") for child in it.read_text().split()
    ]
    return [child for child in children if f"-{role}-" in Path("/proc", child, "cmdline").read_text()]


def main(pid: str, folder: str, links: str, *command: str) -> None:
    file, rows = Path(folder, "follows.csv"), int(links)
    expected = make_file(file, rows)
    addresses = re.findall(
        r'^client = "(.*):(\d+)"', Path(folder, "dev/cluster.toml").read_text(), re.MULTILINE
    )
    leaders = nodes_under(pid, "leader")
    groups = {"leaders": leaders, "followers": nodes_under(pid, "follower"), "the network's relay": [pid]}
    before = {name: sum(map(cpu_seconds, pids)) for name, pids in groups.items()}

    began = time.monotonic()
    tool = subprocess.Popen([*command, "--links", "follows", "--inverse", "fans", file], stdout=sys.stderr)
    _, status, usage = os.wait4(tool.pid, 0)
    assert status == 0, "the import failed"
    await_counts(addresses, expected)
    seconds = time.monotonic() - began

    cpu = {name: sum(map(cpu_seconds, pids)) - before[name] for name, pids in groups.items()}
    cpu["the import"] = usage.ru_utime + usage.ru_stime
    written = sum(proc_field(f"/proc/{leader}/io", "write_bytes") for leader in leaders) / len(leaders)
    peak = max(proc_field(f"/proc/{leader}/status", "VmHWM") for leader in leaders)
    print(f"{rows:,} links, {file.stat().st_size / MIB:,.0f} MiB of CSV, in {seconds:.1f} s")
    print(f"CPU: {sum(cpu.values()):.1f} s;", ", ".join(f"{name} {used:.1f}" for name, used in cpu.items()))
    print(f"Each of {len(leaders)} leaders wrote {written / MIB:,.0f} MiB")
    print(f"Peak memory: a leader {peak / 1024:,.0f} MiB, the import {usage.ru_maxrss / 1024:,.0f} MiB")
    print(f"{rows / seconds:.0f} links/s")


if __name__ == "__main__":
    main(*sys.argv[1:])
