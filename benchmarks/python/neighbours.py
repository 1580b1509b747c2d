#!/usr/bin/env python3
"""The clients of neighbours.sh. Arguments: the follower's port, its pid, and the leader's pid."""

import contextlib
import json
import multiprocessing
import os
import random
import re
import selectors
import socket
import sys
import threading
import time

port, follower, leader = map(int, sys.argv[1:])
SECONDS = float(os.environ.get("SECONDS_EACH", 8))
READS_PER_SECOND, ON_TIME = 250, 0.1
SMALL, DOCUMENT, FAT_LIST, LONG_LIST, CACHED_LIST, FIRST_LARGE, LARGE_OBJECTS = 1, 2, 3, 4, 5, 1000, 400
MEBIBYTE = os.urandom(1 << 20)
END = b"ECHO the-end\r\n"


def command(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def connect(to=port):
    return socket.create_connection(("127.0.0.1", to))


def cold_id():
    return (1 << 50) + random.getrandbits(50)


def call(connection, commands):
    """Sends a pipeline, and returns all of its replies."""
    connection.sendall(commands + END)
    replies = bytearray()
    while not replies.endswith(b"the-end\r\n"):
        replies += connection.recv(1 << 20) or sys.exit("the follower closed the connection")
    return replies


def load():
    """Writes the items that the neighbours use, and returns the follower's HTTP port."""

    def save(commands, at_once):
        for first in range(0, len(commands), at_once):
            while re.search(rb"-[A-Z]+ ", call(connection, b"".join(commands[first : first + at_once]))):
                time.sleep(0.1)

    connection, document = connect(), json.dumps({f"k{n}": n for n in range(60_000)}, separators=(",", ":"))
    save([b"LINK.DEFINE l\r\n", command("OBJ.PUT", SMALL, "t", "x"), command("OBJ.PUT", DOCUMENT, "t", document)], 1)
    save([command("LINK.ADD", FAT_LIST, "l", n, "DATA", MEBIBYTE[: 64 << 10]) for n in range(1000)], 50)
    save([b"LINK.ADD %d l %d\r\n" % (LONG_LIST, n) for n in range(300_000)], 5000)
    save([b"LINK.ADD %d l %d\r\n" % (CACHED_LIST, n) for n in range(1200)], 5000)
    save([command("OBJ.PUT", FIRST_LARGE + n, "t", MEBIBYTE) for n in range(LARGE_OBJECTS)], 4)
    call(connection, b"LINK.RANGE %d l 0 1200\r\n" % CACHED_LIST)
    return int(re.search(rb"follower\r\n.*?:\d+\r\n.*?:(\d+)\r\n", call(connection, b"TOPOLOGY\r\n"), re.S)[1])


def flood(make, connections=1, reads=True, to=port):
    """A neighbour that sends what `make` returns on each connection, again and again, as fast as it is taken."""

    def run():
        selector, buffer, prepared = selectors.DefaultSelector(), bytearray(1 << 20), make()
        events = selectors.EVENT_WRITE | (selectors.EVENT_READ if reads else 0)
        for _ in range(connections):
            connection = connect(to)
            connection.setblocking(False)
            selector.register(connection, events, [memoryview(prepared)])
        while True:
            for key, ready in selector.select():
                try:
                    if ready & selectors.EVENT_READ and not key.fileobj.recv_into(buffer):
                        raise ConnectionError
                    if ready & selectors.EVENT_WRITE:
                        unsent = key.data[0] or memoryview(make())
                        key.data[0] = unsent[key.fileobj.send(unsent) :]
                except BlockingIOError:
                    pass
                except ConnectionError:
                    selector.unregister(key.fileobj)

    return run


def one_at_a_time(make):
    def run():
        connection, buffer = connect(), bytearray(1 << 20)
        while True:
            connection.sendall(make() + END)
            tail = b""
            while not tail.endswith(b"the-end\r\n"):
                count = connection.recv_into(buffer) or sys.exit()
                tail = tail[-16:] + buffer[max(0, count - 16) : count]

    return run


def idle_after(commands, connections):
    def run():
        held = [connect() for _ in range(connections)]
        for connection in held:
            call(connection, commands)
        time.sleep(SECONDS)

    return run


def unfinished_commands():
    held = [connect() for _ in range(200)]
    for connection in held:
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"*2\r\n$4\r\nECHO\r\n$16000000\r\n" + MEBIBYTE * 15)
    time.sleep(SECONDS)


def reconnecting():
    while True:
        with connect() as connection:
            connection.sendall(crawl())


def crawl(options=b""):
    return b"READ%s%s\r\n" % (b"".join(b" OBJ %d" % cold_id() for _ in range(1000)), options)


def read_large(count):
    first = random.randrange(LARGE_OBJECTS - count + 1)
    return b"READ%s\r\n" % b"".join(b" OBJ %d" % (FIRST_LARGE + first + n) for n in range(count))


def http_read():
    body = json.dumps({"items": [{"read": "object", "id": str(FIRST_LARGE)}] * 30}).encode()
    head = b"POST /v1/read HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
    return head + b"Content-Length: %d\r\n\r\n%s" % (len(body), body)


def neighbours(http_port):
    hit, large_hit = b"OBJ.GET %d\r\n" % SMALL, b"OBJ.GET %d\r\n" % FIRST_LARGE
    small_writes = lambda: b"".join(b"OBJ.PUT %d t x\r\n" % cold_id() for _ in range(1000))
    large_write = lambda: command("OBJ.PUT", 5000 + random.randrange(100), "t", MEBIBYTE)
    read_feed = b"".join(b"XRANGE changes:%d - +\r\n" % shard for shard in range(2))
    return {
        "nobody": lambda: None,
        "endless hits": flood(lambda: hit * 10_000),
        "endless hits of 1 MiB": flood(lambda: large_hit * 10_000),
        "endless searches of a cached list": flood(lambda: b"LINK.GET %d l 7 9999\r\n" % CACHED_LIST * 10_000),
        "a crawler": flood(crawl),
        "a crawler with the highest priority": flood(lambda: crawl(b" PRIORITY 99")),
        "50 crawlers": flood(crawl, 50),
        "a crawler that keeps reconnecting": reconnecting,
        "READs of 80 objects of 1 MiB": one_at_a_time(lambda: read_large(80)),
        "endless READs of 400 objects of 1 MiB": flood(lambda: read_large(400)),
        "ranges of 62 MiB": one_at_a_time(lambda: b"LINK.RANGE %d l 0 1000\r\n" % FAT_LIST),
        "endless ranges of 62 MiB on 10 connections": flood(lambda: b"LINK.RANGE %d l 0 1000\r\n" % FAT_LIST, 10),
        "endless pages at offset 100,000": flood(lambda: b"LINK.RANGE %d l 100000 10\r\n" % LONG_LIST * 100),
        "endless merges into 1 MiB": flood(lambda: command("OBJ.MERGE", DOCUMENT, '{"a":1}') * 100),
        "endless small writes on 20 connections": flood(small_writes, 20),
        "endless writes of 1 MiB on 20 connections": flood(large_write, 20),
        "endless reads of the change feed": flood(lambda: read_feed * 1000),
        "endless reads of the change feed on 50 connections": flood(lambda: read_feed * 1000, 50),
        "500 connections that never read": flood(lambda: large_hit * 1000, 500, reads=False),
        "200 unfinished commands of 15 MiB": unfinished_commands,
        "5,000 connections that each read 1 MiB": idle_after(large_hit, 5000),
        "400 HTTP clients that never read 30 MiB": flood(http_read, 400, reads=False, to=http_port),
    }


def read_on_schedule(make, answer, results, send_delays):
    """Sends reads on a fixed schedule, and times each from when it was due. Every reply is one line or `answer`.

    A read that this process sends late still counts as late. `send_delays` only shows whether that has happened.
    """
    connection, count, began = connect(), int(SECONDS * READS_PER_SECOND), time.monotonic()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def send():
        for n in range(count):
            time.sleep(max(0, began + n / READS_PER_SECOND - time.monotonic()))
            send_delays.append(time.monotonic() - began - n / READS_PER_SECOND)
            connection.sendall(make())

    threading.Thread(target=send, daemon=True).start()
    replies = connection.makefile("rb")
    for n in range(count):
        reply = replies.readline()
        if reply.startswith(b"*"):
            reply = b"".join(replies.readline() for _ in range(5))
        assert reply.startswith(b"-") or reply.endswith(answer), reply
        results.append((time.monotonic() - began - n / READS_PER_SECOND, reply.startswith(b"-")))


def peak_mebibytes(pid):
    """Returns the process's peak resident memory since the last call."""
    with open(f"/proc/{pid}/status") as status:
        peak = int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) >> 10
    with open(f"/proc/{pid}/clear_refs", "w") as counters:
        counters.write("5")
    return peak


def measure_beside(name, neighbour):
    """Returns whether the ordinary client was 99.9% on time and was refused nothing."""
    hits, misses, send_delays = [], [], []
    greedy = multiprocessing.get_context("fork").Process(target=neighbour)
    kinds = [
        (lambda: b"OBJ.GET %d\r\n" % SMALL, b"\r\nx\r\n", hits),
        (lambda: b"OBJ.GET %d\r\n" % cold_id(), b"$-1\r\n", misses),
        (lambda: b"OBJ.GET %d PRIORITY 0\r\n" % cold_id(), b"$-1\r\n", misses),
    ]
    readers = [threading.Thread(target=read_on_schedule, args=(*kind, send_delays)) for kind in kinds]
    peak_mebibytes(follower), peak_mebibytes(leader)
    for task in [greedy, *readers]:
        task.start()
    for reader in readers:
        reader.join()
    greedy.kill()
    greedy.join()
    results = hits + misses
    on_time = sum(wait <= ON_TIME and not error for wait, error in results) / (3 * int(SECONDS * READS_PER_SECOND))
    refused = sum(error for _, error in results)
    worst = [max(hits)[0], max(misses)[0], max(send_delays)]
    waits = "".join(f"{seconds * 1000:6.0f}" for seconds in worst)
    memory = f"{peak_mebibytes(follower):9}{peak_mebibytes(leader):7}"
    print(f"{name:44}{on_time:9.2%}{refused:8}{waits}{memory}", flush=True)
    return on_time >= 0.999 and not refused


chosen, missed = os.environ.get("NEIGHBOURS", "").split(","), 0
everyone = neighbours(load())
print(f"{'':61}{'worst ms':>18}{'peak MiB':>16}")
print(f"{'Beside':44}{'on time':>9}{'refused':>8}{'hit':>6}{'miss':>6}{'send':>6}{'follower':>9}{'leader':>7}", flush=True)
for name, neighbour in everyone.items():
    if any(part in name for part in chosen):
        missed += not measure_beside(name, neighbour)
        # What a neighbour has left behind is answered or dropped within five seconds.
        time.sleep(5)
print(f"{missed} neighbours spoiled the ordinary client's reads")
