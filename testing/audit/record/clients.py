"""The clients. Each runs in a process of its own, and repeats `step` until it is stopped.

Every value that is written is unique, so the checker can tell which write a value came from.
"""

import itertools
import time

from .recorder import failed

FIRST_ID = 900 * 10**12
HOT_IDS = range(FIRST_ID, FIRST_ID + 24)
FANS = range(FIRST_ID + 1000, FIRST_ID + 1200)
INVERSES = {"a_likes": "a_liked_by", "a_follows": "a_followed_by"}
HOT_TYPES = ["a_likes", "a_liked_by"]


def read_item(id, type=None):
    return ["LINK.RANGE", id, type, 0, 10000] if type else ["OBJ.GET", id]


class Client:
    def __init__(self, cluster, recorder, random, number):
        self.cluster, self.recorder, self.random = cluster, recorder, random
        self.home = cluster.followers[number % len(cluster.followers)]
        self.new_ids = itertools.count(FIRST_ID + (number + 1) * 10**7)
        self.names = (f"{recorder.name}-{count}" for count in itertools.count())

    def finish(self):
        pass

    def any_follower(self):
        return self.random.choice(self.cluster.followers)

    def any_hot_read(self):
        return read_item(self.random.choice(HOT_IDS), self.random.choice([None, *HOT_TYPES]))

    def put(self, id):
        return ["OBJ.PUT", id, "a_thing", next(self.names)]

    def link(self, id1, type, id2):
        return ["LINK.ADD", id1, type, id2, "TIME", self.random.randrange(5), "DATA", next(self.names)]

    def write(self, commands, attempts):
        """Sends a write or a block, and returns the replies or an error. Retries go with `ONCE`."""
        name = next(self.names)
        if attempts > 1:
            commands = [[*commands[0], "ONCE", name], *commands[1:]]
        sent = commands if len(commands) == 1 else [["MULTI"], *commands, ["EXEC"]]
        follower = self.home
        for _ in range(attempts):
            reply = self.recorder.call("write", follower, sent, name=name)
            follower = self.random.choice(self.cluster.followers_beside(self.home))
            if not failed(reply):
                if attempts > 1 and self.random.random() < 0.1:
                    self.recorder.call("write", follower, sent, name=name)
                return [reply] if len(commands) == 1 else reply
            if reply["error"].startswith("CONFLICT"):
                break
            time.sleep(0.2)
        return reply


class Writer(Client):
    """Writes contended items, alone or in blocks, and reads them back by connection and by token."""

    def step(self):
        commands = [self.any_write() for _ in range(self.random.choice([1, 1, 2, 5]))]
        if len(commands) > 1:
            # Nothing overwrites these, so a backup shows which of them it holds.
            commands += [self.put(next(self.new_ids)) for _ in range(3)]
        if self.random.random() < 0.15:
            commands[0] = self.compare_and_set()
        replies = self.write(commands, self.random.choice([1, 3]))
        if not failed(replies):
            self.read_back(commands, self.random.choice(replies)[2])
        time.sleep(0.01)

    def any_write(self):
        id1, id2 = self.random.sample(HOT_IDS, 2)
        type = self.random.choice(HOT_TYPES)
        adds = [self.put(id1), self.link(id1, type, id2)]
        return self.random.choice([*adds, *adds, ["OBJ.DEL", id1], ["LINK.DEL", id1, type, id2]])

    def compare_and_set(self):
        id = self.random.choice(HOT_IDS)
        found = self.recorder.call("read", self.home, [read_item(id)])
        return [*self.put(id), "IFVERSION", found[0] if isinstance(found, list) else 0]

    def read_back(self, commands, token):
        reads = []
        for name, id, *rest in commands:
            if name.startswith("LINK"):
                reads.append(read_item(rest[1], HOT_TYPES[1 - HOT_TYPES.index(rest[0])]))
            reads.append(read_item(id, rest[0] if name.startswith("LINK") else None))
        self.recorder.call("read", self.any_follower(), [[*read, "SESSION", token] for read in reads])
        self.recorder.call("read", self.home, reads)


class BlindWriter(Writer):
    """Reads nothing back, so it goes on writing while reads with tokens wait for a fault to end."""

    def read_back(self, commands, token):
        time.sleep(0.05)


class TokenHolder(Client):
    """Keeps its first token for the whole run, and also offers altered copies of it."""

    token = None

    def step(self):
        if not self.token:
            self.id = next(self.new_ids)
            replies = self.write([self.put(self.id)], 3)
            self.token = None if failed(replies) else replies[0][2]
            return
        follower = self.any_follower()
        self.recorder.call("read", follower, [[*read_item(self.id), "SESSION", self.token]])
        # The last character is spared, because some of its bits may be padding.
        at = self.random.randrange(len(self.token) - 1)
        forged = self.token[:at] + ("B" if self.token[at] == "A" else "A") + self.token[at + 1 :]
        self.recorder.call("forgery", follower, [[*read_item(self.id), "SESSION", forged]])
        time.sleep(0.03)


class Reader(Client):
    """Reads without options on one long connection."""

    def step(self):
        self.recorder.call("read", self.home, [self.any_hot_read() for _ in range(4)])
        time.sleep(0.03)


class Visitor(Client):
    """Reads a hot item and an uncached one on a new connection each time, as promise 7 needs."""

    def step(self):
        self.recorder.call("visit", self.home, [self.any_hot_read(), read_item(next(self.new_ids))])
        self.recorder.disconnect(self.home)
        time.sleep(0.05)


class StrictReader(Client):
    def step(self):
        option = self.random.choice([["FRESH"], ["MAXAGE", 300]])
        self.recorder.call("read", self.home, [[*self.any_hot_read(), *option] for _ in range(4)])
        time.sleep(0.03)


class Purger(Client):
    """Gives a new person 200 links, purges the person, and at once adds a few links again."""

    def step(self):
        person = next(self.new_ids)
        links = [self.follow(person, fan) for fan in FANS]
        if failed(self.write([self.put(person), *links], 100)):
            return
        time.sleep(self.random.uniform(0, 0.5))
        purge = self.random.choice([["OBJ.PURGE", person], ["LINK.CLEAR", person, "a_follows"]])
        if not failed(self.write([purge], 100)):
            self.write([self.follow(person, fan) for fan in self.random.sample(FANS, 8)], 3)

    def follow(self, person, fan):
        return self.link(*self.random.choice([(person, "a_follows", fan), (fan, "a_followed_by", person)]))


class Consumer(Client):
    """Follows every stream of the feed, through another follower each time."""

    pause = 0.05

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.positions = dict.fromkeys(self.cluster.streams, "0")

    def step(self):
        follower = self.any_follower()
        command = ["XREAD", "COUNT", 500, "BLOCK", 200, "STREAMS", *self.positions, *self.positions.values()]
        reply = self.recorder.call("feed", follower, [command])
        if not failed(reply):
            self.positions.update({stream: entries[-1][0] for stream, entries in reply or []})
        elif reply["error"].startswith("TRIMMED"):
            self.skip_to_oldest(follower)
        time.sleep(self.pause)

    def skip_to_oldest(self, follower):
        for stream, position in self.positions.items():
            info = self.recorder.call("info", follower, [["XINFO", "STREAM", stream]])
            if not failed(info):
                oldest = info[info.index("max-deleted-entry-id") + 1]
                self.positions[stream] = max(position, oldest, key=lambda id: [*map(int, id.split("-"))])


class SlowConsumer(Consumer):
    """Stays near the end of a short retention, where a gap would appear."""

    def step(self):
        self.pause = self.random.uniform(0, 3)
        super().step()


class BackupTaker(Client):
    longest_pause = 15

    def step(self):
        folder = self.cluster.folder / "backups" / next(self.names)
        start = time.monotonic()
        result = self.cluster.run("backup", folder, "--connect", f"127.0.0.1:{self.cluster.ports[self.home]}")
        self.recorder.note(
            "backup", name=folder.name, start=start, status=result.returncode, output=result.stdout
        )
        time.sleep(self.random.uniform(self.longest_pause / 3, self.longest_pause))


class EagerBackupTaker(BackupTaker):
    longest_pause = 2
