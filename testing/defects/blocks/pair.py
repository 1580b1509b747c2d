"""What the scripts on recoveries share: one region whose two leaders are each the only voter of one shard."""

import shutil
import signal
import time

from harness import PORT, C, enc, kill, os
from nodes import healthy, node, run


class Pair:
    "`first` also holds the catalog. `ids[leader]` are some ids of its shard."

    def __init__(self):
        leaders = [word for n in (10, 20) for word in ("--leader", f"a=127.0.0.1:{PORT + n}")]
        run(
            "init",
            *leaders,
            "--follower",
            f"a=127.0.0.1:{PORT}",
            "--survive",
            "nothing",
            "--insecure",
            "--shards",
            2,
        )
        self.running = {}
        self.start("a-leader-1", "a-leader-2", "a-follower-1")
        run("bootstrap", "--cluster", "cluster.toml")
        healthy(PORT)
        c = C()
        holder = [c("SHARD.REPLICAS", shard)[0].decode() for shard in range(3)]
        self.first, (self.second,) = holder[2], set(holder) - {holder[2]}
        self.ids = {
            name: [id for id in range(1, 400) if holder[c("LOCATE", id)[0]] == name] for name in holder
        }

    def start(self, *names):
        self.running.update((name, node(name, "cluster.toml")) for name in names)

    def signal(self, name, number):
        self.running[name].send_signal(number)

    def copy_disk(self, name):
        "As a snapshot of the volume would."
        self.signal(name, signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(name, f"{name}.copy")
        self.signal(name, signal.SIGCONT)

    def put_disks_back(self, *names):
        for name in names:
            kill(self.running[name])
        for name in names:
            shutil.rmtree(name)
            os.rename(f"{name}.copy", name)
        self.start(*names)


def block(c, *writes):
    c.s.sendall(enc("MULTI") + b"".join(enc(*write) for write in writes) + enc("EXEC"))
    return [c.read() for _ in range(len(writes) + 2)][-1]
