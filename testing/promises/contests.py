"""Episodes in which a bulk load meets bad rows, writes to its own lists, a consumer and a backup."""

import asyncio
import gzip
import itertools
import random
import shutil
import subprocess
import threading
import time
from typing import Any

import loads
from wire import code, connect, now

CONTESTS = ["load_invalid_row", "load_existing_list", "load_against_writers", "load_beside_readers"]
CUTS = ["load_and_half_cut", "load_and_fallback", "load_without_a_node"]
AFTERWARDS = ["lose_follower", "cut_region", "restart_follower_in_cut"]
FIRST_ID, SIDE = 2 * 10**14, 40


def episodes(rng: random.Random) -> list[str]:
    names = [*CONTESTS, *["load_against_writers"] * 4, *CUTS * 2]
    return [*rng.sample(names, len(names)), *AFTERWARDS, "read_loads"]


class Contests(loads.Loads):
    firsts = itertools.count(FIRST_ID, 1000)

    def load_and_half_cut(self) -> None:
        """A follower reaches only one leader, from before the load or from one of its steps."""
        follower = self.rng.choice(self.cluster.names(role="follower")[1:])
        kept = self.leader(self.cluster.nodes[follower]["region"])

        def cut(_: Any = None) -> None:
            for leader in sorted(set(self.cluster.names(role="leader")) - {kept}):
                self.do("cut", leader, follower)

        if self.rng.random() < 0.5:
            cut()
        self.load(cut)
        self.hold(seconds=5)
        self.do("heal")

    def load_and_fallback(self) -> None:
        """A region's followers get the load through the others. The region is then cut off."""
        region = self.rng.choice(self.cluster.regions[1:])
        leaders = self.cluster.names(region, "leader")
        for leader in self.rng.choice([leaders, leaders[:1]]):
            for other in sorted(set(self.cluster.regions) - {region}):
                self.do("cut", other, leader)
        time.sleep(5)
        self.load()
        self.nap(0, 2)
        self.lose("isolate", region)

    def load_without_a_node(self) -> None:
        node = self.rng.choice(self.cluster.names(self.rng.choice(self.cluster.regions[1:])))
        self.do(action := self.rng.choice(["pause", "isolate"]), node)
        self.load()
        self.do(*(["heal"] if action == "isolate" else ["resume", node]))

    def write_rows(self, *more: str) -> None:
        first = next(self.firsts)
        self.likers, self.liked = range(first, first + SIDE), range(first + SIDE, first + 2 * SIDE)
        rows = [f"{a},{b}" for a in self.likers for b in self.liked]
        (self.cluster.dev / "contest.csv").write_text("\n".join(["id1,id2", *rows, *more]))

    def start_import(self) -> subprocess.Popen[str]:
        self.step("load")
        words = ["import", "--bulk", "--links", "likes", self.cluster.dev / "contest.csv"]
        command = [self.cluster.program, *words, "--connect", f"127.0.0.1:{self.cluster.port}"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def finish_import(self, process: subprocess.Popen[str], must_name: str | None = None) -> None:
        output = process.stdout.read()
        if process.wait():
            self.tool("import", "--end-bulk")
        self.episode["healed"] = now()
        self.wait_until_healthy()
        time.sleep(5)
        about = {"status": process.returncode, "output": output, "must name": must_name}
        lists = [(id, "likes") for id in self.likers] + [(id, "liked_by") for id in self.liked]

        async def read(node: dict[str, Any]) -> None:
            connection = await connect(self.log, node, "resp", "operator")
            await connection.read([["RANGE", *list, 0, 1000] for list in lists], k="contest", **about)
            connection.close()

        for node in self.plan["followers"]:
            asyncio.run(read(node))

    def rival(self) -> list[Any]:
        """A link of which only the inverse is in a list of the load."""
        ids, type = self.rng.choice([(self.likers, "liked_by"), (self.liked, "likes")])
        return ["LINK.ADD", self.likers[0] + self.rng.randrange(500, 1000), type, self.rng.choice(ids)]

    def load_invalid_row(self) -> None:
        self.write_rows("1,two", "1,3")
        self.finish_import(self.start_import(), f"contest.csv:{SIDE * SIDE + 2}")

    def load_existing_list(self) -> None:
        self.write_rows()
        self.ask("rival", [words := self.rival()], self.plan["followers"][:1])
        self.finish_import(self.start_import(), str(words[3]))

    def load_against_writers(self) -> None:
        """The writes come as the cluster closes, and a paused leader may hold up their inverses."""
        self.write_rows()
        process = self.start_import()
        step, delay = self.rng.choice([("Sending", 0.5), ("Sending", 0.5), ("Closing", 0)])
        next((line for line in process.stdout if line.startswith(step)), None)
        self.nap(0, delay)
        asks = [("rival", [self.rival()], [node]) for node in self.rng.sample(self.plan["followers"], 2)]
        threads = [threading.Thread(target=self.ask, args=ask) for ask in asks]
        for thread in threads:
            thread.start()
        if self.rng.random() < 0.5:
            self.pause_leader()
        for thread in threads:
            thread.join()
        self.finish_import(process)

    def load_beside_readers(self) -> None:
        """Backups follow each other without a pause, so one of them meets the closed cluster."""
        self.write_rows()
        positions = asyncio.run(self.last_positions())
        process, folder = self.start_import(), self.cluster.dev / "overlap"
        while process.poll() is None:
            began, (status, output) = now(), self.cluster.run("backup", folder)
            files = [] if status else folder.rglob("*.gz")
            text = b"".join(gzip.decompress(file.read_bytes()) for file in files)
            rows = sum(text.count(b"%d" % id) for id in self.likers)
            self.log.note({"k": "overlap", "t0": began, "status": status, "rows": rows, "output": output})
            shutil.rmtree(folder, ignore_errors=True)
        self.finish_import(process)
        self.ask("old position", [["XREAD", "STREAMS", *pair] for pair in positions])

    async def last_positions(self) -> list[tuple[str, str]]:
        connection, positions = await connect(self.log, self.plan["followers"][0], "resp", "operator"), []
        for shard in range(self.plan["shards"]):
            if not code(info := await connection.raw("XINFO", "STREAM", f"changes:{shard}")):
                positions.append((f"changes:{shard}", info[info.index("last-generated-id") + 1]))
        connection.close()
        return positions
