"""The followers of one region: finding them, and sending to them."""

import math
import time
from collections.abc import Sequence
from typing import Any

from ..errors import InvalidCommand, LianaError
from ..values import Node
from .attempts import Attempts
from .health import Health
from .monitor import Roster
from .routing import Router
from .steps import Background, CutShort, HungUp, NoAnswer, Origin, Outcome, Plan, Request, error_in

REDISCOVER_SECONDS = 60
# The blocking client reads its sockets only during calls, so a quiet one would otherwise need many calls.
REDISCOVERY_WAIT_SECONDS = 0.02


class Region:
    def __init__(self, seeds: Sequence[str], name: str | None) -> None:
        self.name = name
        # The number of the last bulk load, or None if some follower may not know the LOAD option.
        self.load: int | None = None
        self._seeds = seeds
        self.roster = Roster()
        self._health = Health()
        self._router: Router | None = None
        self._rediscover_at = -math.inf
        # A seed address is known to work from here, perhaps through a tunnel, so it overrides TOPOLOGY's.
        self._reached_at: dict[str, str] = {}

    def needs_discovery(self) -> bool:
        return time.monotonic() >= self._rediscover_at

    def discover(self, attempts: Attempts) -> Plan[None]:
        """Finds the followers. If they are known already, the caller hardly waits for that."""
        if self._router:
            self._rediscover_at = time.monotonic() + REDISCOVER_SECONDS
            yield Background(self._rediscover(self._router), REDISCOVERY_WAIT_SECONDS)
        tried: set[str] = set()
        while self._router is None:
            # The search outlives a deadline, or a client whose calls are all in a hurry might never end one.
            errors: list[LianaError | None] = []
            waited = yield Background(self._ask_seed(tried, errors), math.inf)
            if error := errors[0] if errors else error_in(waited):
                if not (pause := attempts.after(error)):
                    raise error
                yield pause

    def divide(
        self, ids: Sequence[int], attempts: Attempts, preferred: Origin | None = None
    ) -> dict[str, list[int]]:
        """Gives each follower's share of the ids, as positions. A usable `preferred` follower gets all."""
        assert self._router
        usable = self._health.usable(self._router.addresses, attempts.tried, self.roster.avoided)
        if preferred and preferred.address in usable:
            return {preferred.address: list(range(len(ids)))}
        shares: dict[str, list[int]] = {}
        # Equal ids must go to the same follower, even if the id becomes hot in the middle of the batch.
        chosen: dict[int, list[int]] = {}
        for position, id in enumerate(ids):
            if not isinstance(id, int):
                raise InvalidCommand(f"an id must be an int, not {id!r}")
            if (share := chosen.get(id)) is None:
                chosen[id] = share = shares.setdefault(self._router.choose(id, usable), [])
            share.append(position)
        return shares

    def second_choice(self, id: int, late: str) -> str | None:
        """The follower to hedge a read of the id at, if any is healthy."""
        assert self._router
        healthy = self._health.healthy(self._router.addresses) - self.roster.avoided - {late}
        second = self._router.choose(id, healthy) if healthy else None
        return None if second in self.roster.shedding else second

    def send(self, requests: list[Request]) -> Plan[list[Outcome]]:
        for request in requests:
            request.region = self.name
            if self._health.has_failures():
                self._health.asking(request.address)
        outcomes = yield requests
        for position, outcome in enumerate(outcomes):
            if isinstance(outcome, NoAnswer):
                if not isinstance(outcome, HungUp):
                    self._health.failed(requests[position].origin.address)
            elif self._health.has_failures() and not isinstance(outcome, CutShort):
                self._health.answered(requests[position].origin.address)
        return outcomes

    def succeeded(self, attempts: Attempts) -> None:
        if attempts.first_cut_off:
            self._health.suspect(attempts.first_cut_off)

    def _ask_seed(self, tried: set[str], errors: list[LianaError | None]) -> Plan[None]:
        errors.append((yield from self._discover(self._seeds, tried)))

    def _rediscover(self, known: Router) -> Plan[None]:
        """Asks one of the known followers, and then each seed once."""
        tried: set[str] = set()
        for addresses in (known.addresses, *([seed] for seed in self._seeds)):
            if not tried.issuperset(addresses) and not (yield from self._discover(addresses, tried)):
                break

    def _discover(self, addresses: Sequence[str], tried: set[str]) -> Plan[LianaError | None]:
        usable = self._health.usable(addresses, tried)
        address = next(address for address in addresses if address in usable)
        tried.add(address)
        try:
            info = decode_info((yield from self._ask(address, "INFO")))
            self.name = self.name or info["region"]
            nodes = decode_nodes((yield from self._ask(address, "TOPOLOGY")))
            slots = yield from self._ask(address, "CLUSTER", "SLOTS", self.name)
            cells = (yield from self._ask(address, "CLUSTER", "CELLS", self.name)) if "cells" in info else []
            names = [[name.decode() for name in cell] for cell in cells]
            self._learn(address, info, nodes, _decode_owners(slots), names)
        except LianaError as error:
            return error
        except (AttributeError, LookupError, TypeError, ValueError):
            return InvalidCommand(f"the server at {address} does not answer as Liana does")
        return None

    def _ask(self, address: str, *words: str) -> Plan[Any]:
        [reply] = yield from self.send(
            [Request(address, "seed" if address in self._seeds else "read", words)]
        )
        if isinstance(reply, LianaError):
            raise reply
        return reply

    def _learn(
        self,
        address: str,
        info: dict[str, str],
        nodes: list[Node],
        owners: dict[int, str],
        cells: list[list[str]],
    ) -> None:
        if address in self._seeds:
            self._reached_at = {node: seed for node, seed in self._reached_at.items() if seed != address}
            self._reached_at[info["node"]] = address
        addresses = {
            self._reached_at.get(node.name, node.address): node.name
            for node in nodes
            if node.region == self.name and node.address
        }
        if not addresses:
            raise InvalidCommand(f"the cluster has no follower in a region called {self.name!r}")
        self._rediscover_at = time.monotonic() + REDISCOVER_SECONDS
        if self.load is None and "bulk_load" in info:
            self.load = int(info["bulk_load"])
        lenders = (pair.split("=") for pair in info.get("lent_slots", "").split(",") if pair)
        self._router = Router(addresses, owners, cells, {name: int(parts) for name, parts in lenders})
        self.roster.addresses = list(addresses)


def decode_nodes(reply: Any) -> list[Node]:
    return [Node(*(field and field.decode() for field in row[:5])) for row in reply]


def _decode_owners(reply: Any) -> dict[int, str]:
    owners: dict[int, str] = {}
    for first, last, (_host, _port, name) in reply:
        owners.update(dict.fromkeys(range(first, last + 1), name.decode()))
    return owners


def decode_info(reply: bytes) -> dict[str, str]:
    return dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)
