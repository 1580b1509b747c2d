"""Offers commands on a fixed schedule, whatever the server does, and checks each reply."""

import collections
import multiprocessing
import selectors
import socket
import time
from dataclasses import dataclass, field

POLL_SECONDS = 0.002
# A reply that has not come this long after the end counts as failed.
REPLY_TIMEOUT_SECONDS = 7
# The first byte of three kinds of RESP reply.
BULK_STRING, ARRAY, ERROR = b"$*-"


@dataclass
class Results:
    """The outcome of one load. `latencies` has a time in ms for each right answer, from when its command was due."""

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
            end += 2 if line[0] == BULK_STRING and line != b"$-1" else 1
            wanted += max(int(line[1:]), 0) - 1 if line[0] == ARRAY else -1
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
    result, unsent, partial, lines = Results(offered=len(commands)), bytearray(), b"", []
    sent = answered = 0
    began = last_heard = time.monotonic()
    while answered < len(commands):
        now = time.monotonic()
        if now > (began + len(commands) / rate if rate else last_heard) + REPLY_TIMEOUT_SECONDS:
            break
        due = min(len(commands), int((now - began) * rate) + 1 if rate else answered + 4000)
        unsent += b"".join(commands[sent:due])
        sent = due
        try:
            del unsent[: server.send(unsent) if unsent else 0]
        except BlockingIOError:
            pass
        if not selector.select(POLL_SECONDS):
            continue
        *whole, partial = (partial + server.recv(1 << 18)).split(b"\r\n")
        lines += whole
        last_heard = time.monotonic()
        for reply in split_replies(lines):
            if reply[0][0] == ERROR:
                pass
            elif is_right(commands[answered], reply):
                result.latencies.append(1000 * (last_heard - began - answered / rate) if rate else 0)
            else:
                result.wrong += 1
            answered += 1
    return result


def offer_together(streams):
    """Runs each (name, port, commands, rate, is_right) in a process of its own. Returns the Results for each name."""
    context = multiprocessing.get_context("fork")
    queue = context.Queue()
    run = lambda name, *arguments: queue.put((name, offer(*arguments)))
    for stream in streams:
        context.Process(target=run, args=stream, daemon=True).start()
    totals = collections.defaultdict(Results)
    for _ in streams:
        name, result = queue.get(timeout=300)
        totals[name].offered += result.offered
        totals[name].wrong += result.wrong
        totals[name].latencies += result.latencies
    assert not any(result.wrong for result in totals.values()), "some answers were wrong"
    return totals


def has_result(number):
    return lambda _, reply: reply[1] == b":%d" % number
