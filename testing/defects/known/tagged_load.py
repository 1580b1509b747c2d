"""A load in which every write has a tag of its own, so that its fate can be read off the graph."""

import collections
import itertools
import json
import random
import threading
import time

from harness import PORT, C, Err, enc
from nodes import connect, put, run, saved

EXISTING = range(1, 2000)


class Load:
    def __init__(self):
        self.numbers, self.threads, self.is_running = itertools.count(10_000), [], False
        # For each tag: whether its write was "acknowledged" or "refused", or is "unknown".
        self.fates = {}
        saved(PORT, "LINK.DEFINE", "likes", "INVERSE", "liked_by")
        put(PORT, EXISTING, "old")

    def draw(self):
        """Returns the commands of one write or block, and its tags. A link's tag ends with `l`."""
        n, other = next(self.numbers), random.choice(EXISTING)
        own = ("OBJ.PUT", n, "t", f"{n}p")
        link = ("LINK.ADD", n, "likes", other, "DATA", f"{n}l")
        add = ("OBJ.ADD", "t", f"{n}a", "NEAR", random.choice(EXISTING))
        doomed = ("OBJ.PUT", other, "t", f"{n}d", "IFVERSION", 0)
        writes = random.choice([[own], [link], [doomed], [own, add, link], [doomed, own, add]])
        tags = [word for write in writes for word in write if isinstance(word, str) and word[0].isdigit()]
        return [("MULTI",), *writes, ("EXEC",)] if len(writes) > 1 else writes, tags

    def write(self, port):
        while self.is_running:
            try:
                client = C(port, timeout=8)
                while self.is_running:
                    batch = [self.draw() for _ in range(8)]
                    self.fates.update((tag, "unknown") for _, tags in batch for tag in tags)
                    client.s.sendall(b"".join(enc(*words) for commands, _ in batch for words in commands))
                    for commands, tags in batch:
                        reply = [client.read() for _ in commands][-1]
                        if not isinstance(reply, Err):
                            self.fates.update(dict.fromkeys(tags, "acknowledged"))
                        elif not reply.startswith("UNKNOWN"):
                            self.fates.update(dict.fromkeys(tags, "refused"))
                    time.sleep(0.01)
            except OSError:
                time.sleep(0.05)

    def start(self, *ports):
        self.is_running = True
        self.threads = [threading.Thread(target=self.write, args=[port], daemon=True) for port in ports]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()

    def faults(self, excused=()):
        """What is wrong with the graph. An acknowledged write may be missing only if its tag is `excused`."""
        found = collections.Counter(
            json.loads(line)["data"]
            for rows in (("--objects", "t"), ("--links", "likes"), ("--links", "liked_by"))
            for line in run("export", *rows, "--format", "jsonl", *connect(PORT)).splitlines()
            if line.startswith("{")
        )
        faults = collections.defaultdict(list)
        for tag, fate in self.fates.items():
            copies = 1 + tag.endswith("l")
            if found[tag] and fate == "refused":
                faults["refused and made"].append(tag)
            elif found[tag] > copies:
                faults["made twice"].append(tag)
            elif found[tag] < copies and fate == "acknowledged" and tag not in excused:
                faults["lost"].append(tag)
        return dict(faults)

    def summary(self):
        return dict(collections.Counter(self.fates.values()))
