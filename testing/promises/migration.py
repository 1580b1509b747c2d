"""Changes PostgreSQL's tables while `liana follow` copies them, and kills both again and again."""

import glob
import itertools
import os
import random
import shutil
import subprocess
import tempfile
import time

from steady import in_background
from wire import Log, now

SCHEMA = """
CREATE SEQUENCE tick;
CREATE TABLE counters (id bigint PRIMARY KEY, n bigint);
CREATE TABLE pairs (a bigint, b bigint, n bigint, PRIMARY KEY (a, b));
INSERT INTO counters SELECT id, nextval('tick') FROM generate_series(1, 2000) id;
"""
MAPPING = """
[[objects]]
table = "counters"
type = "pg_counter"
id_space = 901

[[links]]
table = "pairs"
type = "pg_pair"
inverse = "pg_paired_by"
id1 = { column = "a", type = "pg_counter" }
id2 = { column = "b", type = "pg_counter" }
columns = ["n"]
"""
FIRST_ID = 901 * 10**12


class Migration:
    """There is one writer, and each value comes from one sequence, so a row's `n` only rises."""

    def __init__(self, history, plan, cluster, schema=SCHEMA, rules=MAPPING):
        self.cluster, self.random, self.folder = cluster, random.Random(plan["seed"]), history.parent
        self.events, self.new_ids = Log(history / "migration.jsonl"), itertools.count(5000)
        self.port = cluster.port + 985
        self.url = f"postgres://postgres@127.0.0.1:{self.port}/postgres"
        # PostgreSQL refuses to run as root, and another user may not be able to reach the run's folder.
        self.user = "nobody" if os.geteuid() == 0 else None
        self.data = tempfile.mkdtemp(prefix="liana-check-")
        shutil.chown(self.data, self.user or os.geteuid())
        self.control("init", "-o", "-U postgres -A trust --no-sync")
        self.start_postgres()
        self.sql(schema)
        mapping = self.folder / "mapping.toml"
        mapping.write_text(rules)
        self.arguments = ["follow", self.url, mapping, "--connect", f"127.0.0.1:{cluster.port}"]
        self.follower = next(node["name"] for node in plan["followers"] if node["client"] == cluster.port)
        self.start_follow()

    def control(self, *words):
        program = shutil.which("pg_ctl") or max(glob.glob("/usr/lib/postgresql/*/bin/pg_ctl"))
        command = [program, "-D", self.data, *words]
        subprocess.run(command, user=self.user, cwd="/", check=True, stdout=subprocess.DEVNULL)

    def start_postgres(self):
        self.control("start", "-l", f"{self.data}/log", "-o", f"-p {self.port} -k '' -c wal_level=logical")

    def start_follow(self):
        self.started, self.log = now(), self.folder / "follow.log"
        with open(self.log, "w") as log:
            self.follow = subprocess.Popen([self.cluster.program, *self.arguments], stdout=log, stderr=log)

    def sql(self, text):
        command = ["psql", "-qAt", "-v", "ON_ERROR_STOP=1", self.url]
        return subprocess.run(command, input=text, text=True, check=True, stdout=subprocess.PIPE).stdout

    def any_statement(self):
        a, b = self.random.sample(range(1, 13), 2)
        upsert = "nextval('tick')) ON CONFLICT ({}) DO UPDATE SET n = excluded.n;"
        adds = [
            f"INSERT INTO counters VALUES ({a}, {upsert.format('id')}",
            f"INSERT INTO pairs VALUES ({a}, {b}, {upsert.format('a, b')}",
            # Nothing is likely to overwrite this row, so the end state shows if its change was lost.
            f"UPDATE counters SET n = nextval('tick') WHERE id = {self.random.randrange(13, 2000)};",
            f"INSERT INTO counters VALUES ({next(self.new_ids)}, {upsert.format('id')}",
        ]
        deletes = [f"DELETE FROM counters WHERE id = {a};", f"DELETE FROM pairs WHERE a = {a} AND b = {b};"]
        return self.random.choice(adds + deletes)

    def step(self):
        self.sql("".join(self.any_statement() for _ in range(20)))
        time.sleep(0.15)
        dice = self.random.random()
        if dice < 0.02:
            self.control("stop", "-m", "immediate")
            self.start_postgres()
        elif dice < 0.06 or self.follow.poll() is not None:
            status, output = self.follow.poll(), self.log.read_text()
            outcome = {"t0": self.started, "t1": now(), "status": status, "output": output}
            self.events.note({"k": "follow", "f": self.follower, **outcome})
            self.follow.kill()
            self.follow.wait()
            self.start_follow()

    def finish(self):
        try:
            status, output = self.cluster.run(*self.arguments, "--wait", timeout=90)
            rows = self.sql("SELECT id, 0, n FROM counters UNION ALL SELECT a, b, n FROM pairs")
            rows = [[*map(int, row.split("|"))] for row in rows.split()]
            rows = [[FIRST_ID + a, FIRST_ID + b if b else None, n] for a, b, n in rows]
            self.events.note({"k": "tables", "rows": rows, "status": status, "output": output})
        finally:
            self.close()

    def close(self) -> None:
        self.events.file.close()
        self.follow.kill()
        self.control("stop", "-m", "immediate")
        shutil.rmtree(self.data)


def running(history, plan, cluster):
    def work(stop):
        migration = Migration(history, plan, cluster)
        try:
            while not stop.is_set():
                migration.step()
        finally:
            migration.finish()

    return in_background(work)
