"""Episodes that each start a proxy of their own, for its roles, its limits and its end. They need TLS."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import proxies
from drills import Drills
from faults import stop_server
from wire import code, connect, encode, now

SIDECARS = ["proxy_roles", "proxy_limits", "sigterm_proxy"]
MOST_CLIENTS, MEMORY_MIB = 20, 32
FIRST_ID = 3 * 10**14


class Sidecars(Drills):
    @contextlib.contextmanager
    def proxy(self, *flags: Any) -> Iterator[subprocess.Popen[bytes]]:
        self.node = {"name": "sidecar", "client": self.cluster.port + 970}
        process = proxies.start_one(self.cluster, self.plan["followers"][0]["follower"], self.node, *flags)
        try:
            yield process
        finally:
            stop_server(process)

    async def log_in(self, password: str | None = None) -> Any:
        return await connect(self.log, self.node, "resp", "sidecar", password)

    def lose_near_follower(self) -> asyncio.Future[None]:
        action, follower = self.rng.choice(["kill", "pause"]), self.follower(self.cluster.regions[0])
        return asyncio.ensure_future(asyncio.to_thread(self.lose, action, follower))

    def proxy_roles(self) -> None:
        """The proxy itself has the admin's password, which must help none of its clients."""
        passwords = {"none": "", "wrong": "0" * 40}
        for role in ("read", "write"):
            output = self.cluster.run("keys", "user", f"app-{role}", "--role", role)[1]
            passwords[role] = re.search(r"\b[0-9a-f]{40}\b", output)[0]
        for node in self.cluster.names():
            os.kill(self.cluster.pid(node), signal.SIGHUP)
        time.sleep(2)

        async def use(id: int, has: str, fault: asyncio.Future[None]) -> None:
            put = ["OBJ.PUT", id, "post", has]
            commands = [
                *(("read", [["OBJ.GET", id]]), ("write", [put]), ("write", [["MULTI"], put, ["EXEC"]])),
                ("admin", [["SLOWLOG", "RESET"]]),
            ]
            while not fault.done():
                connection = await self.log_in(passwords[has])
                for needs, words in commands * 3:
                    await connection.send({"k": "role", "has": has, "needs": needs}, words, "raw")
                connection.close()
                await asyncio.sleep(0.1)
            connection = await self.log_in()
            await connection.raw("OBJ.GET", id, "FRESH", k="role's object", has=has)
            connection.close()

        async def use_all() -> None:
            fault = self.lose_near_follower()
            await asyncio.gather(fault, *(use(id, has, fault) for id, has in enumerate(passwords, FIRST_ID)))

        with self.proxy():
            asyncio.run(use_all())

    def proxy_limits(self) -> None:
        """Twice too many clients connect. Those that get in ask for 10 GB of replies, and read none."""

        async def crowd() -> int:
            connections = [await self.log_in() for _ in range(2 * MOST_CLIENTS)]
            served = [it for it in connections if it and not code(await it.raw("PING", k="crowd"))]
            await served[0].raw("OBJ.PUT", FIRST_ID + 100, "post", "~" * 10**6, k="crowd")
            for connection in served:
                connection.transport.pause_reading()
                connection.data_received = lambda data: None
                connection.transport.write(encode(["OBJ.GET", FIRST_ID + 100]) * 500)
            await self.lose_near_follower()
            for connection in served:
                connection.close()
            return len(served)

        with self.proxy("--max-clients", MOST_CLIENTS, "--memory", f"{MEMORY_MIB}MiB") as process:
            served = asyncio.run(crowd())
            peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
        self.log.note({"k": "proxy limits", "t0": now(), "served": served, "peak MiB": peak >> 10})

    def sigterm_proxy(self) -> None:
        """The signal comes when the writes are under way. Some wait for a paused follower."""

        async def stop(process: subprocess.Popen[bytes]) -> None:
            connections = [await self.log_in() for _ in range(MOST_CLIENTS)]
            await asyncio.wait([it.raw("OBJ.GET", 1, k="crowd") for it in connections])
            self.do("pause", follower := self.follower(self.cluster.regions[0]))
            pings, puts = [it.raw("PING", k="crowd") for it in connections], []
            for id, connection in enumerate(connections * 10, FIRST_ID + 1000):
                puts.append(connection.raw("OBJ.PUT", id, "post", "", k="before sigterm"))
            await asyncio.gather(*pings, asyncio.sleep(0.05))
            began = now()
            await asyncio.gather(asyncio.to_thread(stop_server, process), *puts)
            self.log.note({"k": "proxy's end", "t0": began, "t1": now()})
            self.do("resume", follower)

        with self.proxy() as process:
            asyncio.run(stop(process))
