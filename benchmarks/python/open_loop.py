"""Offers commands on a fixed schedule, whatever the server does, and checks each reply."""

import collections
import multiprocessing
import os
import selectors
import socket
import time
from dataclasses import dataclass, field

STEP = 0.002
# A reply that has not come this long after the end counts as failed.
PATIENCE = 7


@dataclass
class Tally:
    """`latencies` has a time in ms for each right answer, from when its command was due."""

    offered: int = 0
    wrong: int = 0
    latencies: list = field(default_factory=list)

    def share_within(self, ms):
        return sum(latency <= ms for latency in self.latencies) / self.offered

    def quantile(self, share):
        """A failed command counts as infinitely late."""
        place = int(share * self.offered)
        return sorted(self.latencies)[place] if place < len(self.latencies) else float("inf")


def split_replies(lines):
    """Takes the whole replies off the front of a list of lines. No string in a reply may hold a line break."""
    replies, start = [], 0
    while start < len(lines):
        end, wanted = start, 1
        while wanted and end < len(lines):
            line = lines[end]
            end += 2 if line[0] == 36 and line != b"$-1" else 1
            wanted += max(int(line[1:]), 0) - 1 if line[0] == 42 else -1
        if wanted or end > len(lines):
            break
        replies.append(lines[start:end])
        start = end
    del lines[:start]
    return replies


def offer(port, commands, rate, is_right):
    """`is_right(command, reply)` sees every reply but errors. A rate of None keeps 4,000 commands unanswered."""
    server = socket.create_connection(("127.0.0.1", port))
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    server.setblocking(False)
    selector = selectors.DefaultSelector()
    selector.register(server, selectors.EVENT_READ)
    tally, unsent, partial, lines = Tally(offered=len(commands)), bytearray(), b"", []
    sent = answered = 0
    began = last_heard = time.monotonic()
    while answered < len(commands):
        now = time.monotonic()
        if now > (began + len(commands) / rate if rate else last_heard) + PATIENCE:
            break
        due = min(len(commands), int((now - began) * rate) + 1 if rate else answered + 4000)
        unsent += b"".join(commands[sent:due])
        sent = due
        try:
            del unsent[: server.send(unsent) if unsent else 0]
        except BlockingIOError:
            pass
        if not selector.select(STEP):
            continue
        *whole, partial = (partial + server.recv(1 << 18)).split(b"\r\n")
        lines += whole
        last_heard = time.monotonic()
        for reply in split_replies(lines):
            if reply[0][0] == 45:
                pass
            elif is_right(commands[answered], reply):
                tally.latencies.append(1000 * (last_heard - began - answered / rate) if rate else 0)
            else:
                tally.wrong += 1
            answered += 1
    return tally


def offer_together(streams):
    """Runs each (name, port, commands, rate, is_right) in a process of its own. Returns a tally for each name."""
    context = multiprocessing.get_context("fork")
    results = context.Queue()
    run = lambda name, *arguments: results.put((name, offer(*arguments)))
    for stream in streams:
        context.Process(target=run, args=stream, daemon=True).start()
    tallies = collections.defaultdict(Tally)
    for _ in streams:
        name, tally = results.get(timeout=300)
        tallies[name].offered += tally.offered
        tallies[name].wrong += tally.wrong
        tallies[name].latencies += tally.latencies
    assert not any(tally.wrong for tally in tallies.values()), "some answers were wrong"
    return tallies


def has_result(number):
    return lambda _, reply: reply[1] == b":%d" % number


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as file:
        fields = file.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
