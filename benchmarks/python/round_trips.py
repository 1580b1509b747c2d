#!/usr/bin/env python3
"""Times single cache hits at a follower's port and at an idle proxy's, in turn, a millisecond apart."""

import socket
import statistics
import sys
import time

COMMAND = b"*2\r\n$7\r\nOBJ.GET\r\n$1\r\n1\r\n"
RUNS, READS = 3, 1000


def microseconds(connection: socket.socket) -> float:
    time.sleep(0.001)
    began = time.perf_counter()
    connection.sendall(COMMAND)
    reply = connection.recv(1 << 16)
    ended = time.perf_counter()
    assert reply[:1] in (b"*", b"$"), reply
    return (ended - began) * 1e6


def main() -> None:
    follower, proxy = (socket.create_connection(("127.0.0.1", int(port))) for port in sys.argv[1:])
    for _ in range(RUNS):
        pairs = [(microseconds(follower), microseconds(proxy)) for _ in range(READS)]
        direct, proxied = (statistics.median(times) for times in zip(*pairs, strict=True))
        print(f"The median hit takes {direct:.0f} µs, and an idle proxy adds {proxied - direct:.0f} µs.")


if __name__ == "__main__":
    main()
