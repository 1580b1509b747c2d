"""Episodes in which a hashed key is purged and returns, while its rival keeps asking for the same id."""

import contextlib
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from archives import Archives
from collisions import COLLISIONS, TWINS, Collisions, key_id
from migration import Migration
from moments import LONGEST_LAG
from restores import empty_server
from wire import now

RETURNS = ["return_by_import", "return_in_bulk", "return_by_follow", "return_by_undo", "return_in_a_restore"]
# With this many links, a purge lasts for some seconds.
LINKS = 30_000
SCHEMA = "CREATE TABLE users (id text PRIMARY KEY, n bigint)"
MAPPING = 'name = "{}"\n[[objects]]\ntable = "users"\ntype = "member"\nid_space = "user"\n'


def episodes(rng: Any) -> list[str]:
    return COLLISIONS * 4 + rng.sample(RETURNS * 2, len(RETURNS) * 2)


class ReturningKeys(Collisions, Archives):
    rest = Collisions.rest

    def bring(self, key: str, *flags: Any, n: int = 1) -> tuple[int, str]:
        (file := self.cluster.dev / f"{key}.jsonl").write_text(f'{{"id":"{key}","n":{n}}}\n')
        return self.cluster.run("import", "--objects", "member", "--id-space", "user", file, *flags)

    def send(self, kind: str, *words: Any, port: int | None = None) -> None:
        self.ask(
            kind, [words], [{"name": "restored", "client": port}] if port else self.plan["followers"][:1]
        )

    def challenge(self, *flags: Any, is_calm: bool = False) -> None:
        began, (status, output) = now(), self.bring(self.rival, *flags)
        self.log.note({"k": "rival", "t0": began, "status": status, "output": output, "is_calm": is_calm})

    def inspect(self, n: int, port: int | None = None) -> None:
        for flags in ([], ["--bulk"]):
            self.challenge(*flags, "--connect", f"127.0.0.1:{port or self.cluster.port}", is_calm=True)
        self.log.note({"k": "owner", "want": {"id": self.owner, "n": n}})
        self.send("owner's object", "OBJ.GET", key_id(self.owner), "FRESH", port=port)

    @contextlib.contextmanager
    def owned_id(self) -> Iterator[None]:
        """Gives the id to either key, and frees it afterwards as the guide says."""
        self.owner, self.rival = self.rng.sample(TWINS, 2)
        file = self.cluster.dev / "likes.csv"
        file.write_text("id1,id2\n" + "".join(f"{self.owner},{10**7 + n}\n" for n in range(LINKS)))
        self.cluster.must("import", "--links", "likes", "--id1-space", "user", file)
        assert not self.bring(self.owner)[0]
        yield
        self.send("purge", "OBJ.PURGE", key_id(self.owner))
        self.await_purge(lambda: None)
        self.send("purge", "LINK.DEL", key_id(self.owner) - 2**62, "liana_key", 0)
        time.sleep(2)

    def await_purge(self, meanwhile: Callable[[], None]) -> None:
        deadline = now() + 120
        time.sleep(2)
        while (status := self.status())[0] or "purge" in status[1].lower():
            assert now() < deadline, status
            meanwhile()
            time.sleep(0.2)

    def during_purge(self, bring_back: Callable[[], Any]) -> None:
        self.send("purge", "OBJ.PURGE", key_id(self.owner))
        with ThreadPoolExecutor() as pool:
            returning = pool.submit(bring_back)
            self.nap(0, 1)
            self.restart(self.leader())
            self.await_purge(self.challenge)
            returning.result()

    def insist(self, command: Callable[[], tuple[int, str]]) -> None:
        deadline = now() + 120
        while (outcome := command())[0]:
            assert now() < deadline and "both hash" not in outcome[1], outcome
            time.sleep(0.5)

    def return_by_import(self, *flags: str) -> None:
        with self.owned_id():
            self.during_purge(lambda: self.insist(lambda: self.bring(self.owner, *flags, n=2)))
            self.inspect(2)

    def return_in_bulk(self) -> None:
        self.return_by_import("--bulk")

    def return_by_follow(self) -> None:
        """The row returns during the purge, and changes again afterwards. Then the rival gets a row."""
        with self.owned_id():
            pg = Migration(self.history, self.plan, self.cluster, SCHEMA, MAPPING.format(f"m{self.phase}"))

            def commit(statement: str) -> None:
                pg.sql(statement)
                self.insist(lambda: self.cluster.run(*pg.arguments, "--wait"))

            try:
                commit(f"INSERT INTO users VALUES ('{self.owner}', 1)")
                commit("DELETE FROM users")
                self.during_purge(lambda: commit(f"INSERT INTO users VALUES ('{self.owner}', 2)"))
                commit("UPDATE users SET n = 3")
                began = now()
                pg.sql(f"INSERT INTO users VALUES ('{self.rival}', 4)")
                # The follower of the table leaves the rival out and goes on, so `--wait` must fail.
                status, output = self.cluster.run(*pg.arguments, "--wait")
                outcome = {"status": status, "output": output}
                self.log.note({"k": "rival", "t0": began, "is_calm": True, **outcome})
            finally:
                pg.close()
            self.inspect(3)

    def undo(self, start: float, end: float) -> None:
        time.sleep(LONGEST_LAG)
        with self.beside(
            *(words := ["undo", self.place, "--from", self.time_of(start), "--to", self.time_of(end)])
        ):
            self.nap(0, 2)
            self.restart(self.leader())
            self.challenge()
        self.wait_until_healthy()
        self.cluster.must(*words)

    def return_by_undo(self) -> None:
        with self.backing_up(), self.owned_id():
            began = now()
            self.during_purge(lambda: None)
            self.undo(began, now())
            self.inspect(1)

    def return_in_a_restore(self) -> None:
        """The moment that is restored lies after the key's return, and before the end of its purge."""
        moments = []

        def bring_back() -> None:
            self.insist(lambda: self.bring(self.owner, n=2))
            moments.append(self.time_of(now()))

        with self.backing_up(), self.owned_id():
            self.during_purge(bring_back)
            time.sleep(LONGEST_LAG)
            with empty_server(self.cluster) as port:
                self.cluster.must(
                    "restore", self.place, "--connect", f"127.0.0.1:{port}", "--until", *moments
                )
                self.inspect(2, port)
