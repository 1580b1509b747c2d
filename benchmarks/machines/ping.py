#!/usr/bin/env python3
"""ping.py START SECONDS HOST... pings idle machines from that Unix time, which needs root.

It prints, as JSON, each host's median and p99 in each second, in milliseconds. They show what this machine
and its network add to a round trip, whatever Liana does. A ping without an answer counts as a second.
"""

import json
import os
import select
import socket
import struct
import sys
import time

PINGS_PER_SECOND = 200
LOST_MS = 1000.0
ECHO_REQUEST, ECHO_REPLY = 8, 0
ECHO = struct.Struct("!BBHHH")
IP_HEADER_BYTES = 20


def request(name: int, number: int) -> bytes:
    total = (ECHO_REQUEST << 8) + name + number
    return ECHO.pack(ECHO_REQUEST, 0, -total % 0xFFFF, name, number)


def ping(addresses: list[str], start: int, seconds: int) -> dict[str, list[float]]:
    link = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    name, count = os.getpid() & 0xFFFF, seconds * PINGS_PER_SECOND
    trips = {address: [LOST_MS] * count for address in addresses}
    sent: list[float] = []
    while (now := time.time()) < start + seconds + LOST_MS / 1000:
        due = start + len(sent) / PINGS_PER_SECOND if len(sent) < count else now + 0.1
        if select.select([link], [], [], max(0, due - now))[0]:
            packet, (address, _) = link.recvfrom(128)
            kind, _, _, whose, number = ECHO.unpack_from(packet, IP_HEADER_BYTES)
            if kind == ECHO_REPLY and whose == name and address in trips and number < len(sent):
                trips[address][number] = (time.time() - sent[number]) * 1000
        elif len(sent) < count:
            sent.append(time.time())
            for address in addresses:
                link.sendto(request(name, len(sent) - 1), (address, 0))
    return trips


def by_second(trips: list[float]) -> list[tuple[float, float]]:
    seconds = (sorted(trips[at : at + PINGS_PER_SECOND]) for at in range(0, len(trips), PINGS_PER_SECOND))
    return [(round(it[len(it) // 2], 2), round(it[len(it) * 99 // 100 - 1], 2)) for it in seconds]


def main() -> None:
    start, seconds, *hosts = sys.argv[1:]
    if int(seconds) * PINGS_PER_SECOND > 0xFFFF:
        sys.exit("error: the pings' numbers would repeat in so long a trial")
    trips = ping([socket.gethostbyname(host) for host in hosts], int(start), int(seconds))
    print(json.dumps([by_second(it) for it in trips.values()]))


if __name__ == "__main__":
    main()
