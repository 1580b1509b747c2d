"""How a session's token follows its writes, blocks and batches, in both clients.

A write's reply has a token that covers the token that it was sent with. So a session sends one write, block
or batch at a time, and keeps the latest token. The writes of a batch each give a token that lacks the others,
and the follower then merges those into one.
"""

import time
from abc import abstractmethod
from collections.abc import Sequence
from typing import Any

from ..errors import InvalidCommand, LianaError
from ..values import Added, Changed, Cleared, Incremented, Put
from .calls import Calls
from .steps import Plan
from .writes import AddedT, ChangedT, ClearedT, IdT, IncrementedT, PutT, Write, Writes

WriteResult = Added | Put | Changed | Cleared | Incremented | int
# A batch is sent in rounds of several windows. A window's tokens are merged together.
WINDOW_WRITES = 1000
FIRST_WINDOWS, MAX_WINDOWS = 4, 16
ROUND_BYTES = 8 << 20
# A round has the windows that the cluster, at its last pace, saves in this time. More might time out.
ROUND_SECONDS = 2.5


def next_round(writes: Sequence[Write], start: int, windows: int) -> Sequence[Write]:
    size, end = 0, start
    while end < min(len(writes), start + windows * WINDOW_WRITES) and size < ROUND_BYTES:
        size += sum(len(word) for word in writes[end].words if not isinstance(word, int))
        end += 1
    return writes[start:end]


class BaseSession(Writes[AddedT, IdT, PutT, ChangedT, ClearedT, IncrementedT]):
    def __init__(self, calls: Calls, token: str | None) -> None:
        self._calls = calls
        self._token = token or ""

    @property
    def token(self) -> str:
        """The token that covers the session's writes so far. It needs no escaping in a cookie."""
        return self._token

    def _submit(self, write: Write, timeout: float | None) -> Any:
        return self._in_order(self._write(write), timeout)

    def _write(self, write: Write) -> Plan[Any]:
        before = self._token
        result, version, token = yield from self._calls.write(write.id, write.words, before, write.once)
        self._advance_token(before, token.decode())
        return write.decode(result, version)

    def _write_block(self, writes: Sequence[Write], once: str | None) -> Plan[list[WriteResult]]:
        if not writes:
            return []
        before = self._token
        replies = yield from self._calls.write_block(writes, before, once)
        self._advance_token(before, replies[-1][2].decode())
        return [write.decode(reply[0], reply[1]) for write, reply in zip(writes, replies, strict=True)]

    def _write_batch(self, writes: Sequence[Write]) -> Plan[list[WriteResult | LianaError]]:
        results: list[WriteResult | LianaError] = []
        windows = FIRST_WINDOWS
        while sent := next_round(writes, len(results), windows):
            began, before = time.monotonic(), self._token
            outcomes = yield from self._calls.write_batch(sent, before)
            affordable = len(sent) * ROUND_SECONDS / max(time.monotonic() - began, 0.001)
            windows = min(max(int(affordable) // WINDOW_WRITES, 1), MAX_WINDOWS)
            for write, it in zip(sent, outcomes, strict=True):
                results.append(it if isinstance(it, LianaError) else write.decode(it[0], it[1]))
            for start in range(0, len(sent), WINDOW_WRITES):
                window = range(start, min(start + WINDOW_WRITES, len(sent)))
                saved = [at for at in window if not isinstance(outcomes[at], LianaError)]
                tokens = {outcomes[at][2].decode() for at in saved}
                # These writes were sent without the tokens of the round's earlier windows.
                if self._token != before:
                    tokens.add(self._token)
                if saved:
                    # The follower of a write that was saved is known to answer.
                    yield from self._adopt_tokens(sent[saved[0]].id, list(tokens))
        return results

    def _adopt_tokens(self, id: int, tokens: list[str]) -> Plan[None]:
        before = self._token
        try:
            token = (yield from self._calls.merge_tokens(id, tokens)) if len(tokens) > 1 else tokens[0]
        except LianaError:
            # Joined tokens cover the same writes, so the results are not lost. They may be too long to use.
            token = ".".join(tokens)
        self._advance_token(before, token)

    def _advance_token(self, before: str, token: str) -> None:
        """Writes take turns only within one event loop, so another may have changed the token meanwhile.

        What the new token covers is left out, or loops that keep overlapping would join ever more.
        """
        covered = before.split(".")
        self._token = ".".join([part for part in self._token.split(".") if part not in covered] + [token])

    @abstractmethod
    def _in_order(self, plan: Plan[Any], timeout: float | None) -> Any:
        """Runs the plan after the session's earlier writes, so that its token covers them and stays short."""


class _Collector(Writes[None, None, None, None, None, None]):
    def __init__(self, session: BaseSession[Any, Any, Any, Any, Any, Any]) -> None:
        self._session = session
        self._writes: list[Write] = []

    def __len__(self) -> int:
        return len(self._writes)

    def _submit(self, write: Write, timeout: float | None) -> None:
        if timeout is not None:
            raise InvalidCommand("these writes are sent together; pass `timeout` to `commit` or `send`")
        if not isinstance(write.id, int):
            raise InvalidCommand(f"an id must be an int, not {write.id!r}")
        if write.id.bit_length() > 64:
            raise InvalidCommand("an id is over 64 bits")
        for word in write.words:
            if not isinstance(word, bytes | str | int | memoryview):
                raise InvalidCommand(f"arguments must be bytes, text or numbers, not {type(word).__name__}")
        self._writes.append(write)


class BaseBlock(_Collector):
    def __init__(self, session: BaseSession[Any, Any, Any, Any, Any, Any], is_isolated: bool = False) -> None:
        super().__init__(session)
        self._is_isolated = is_isolated

    def check_object(self, id: int, *, exists: bool) -> None:
        """The block raises Conflict unless the object, after its earlier writes, is as `exists` says."""
        self._change(id, ("OBJ.CHECK", id, "EXISTS" if exists else "ABSENT"), None, None)

    def check_version(self, id: int, version: int) -> None:
        """The block raises Conflict unless the object is at this version. An absent object is at 0."""
        self._change(id, ("OBJ.CHECK", id, "VERSION", version), None, None)

    def check_link(self, id1: int, type: str, id2: int, *, exists: bool) -> None:
        """The block raises Conflict unless the link, after its earlier writes, is as `exists` says."""
        self._change(id1, ("LINK.CHECK", id1, type, id2, "EXISTS" if exists else "ABSENT"), None, None)

    def _submit(self, write: Write, timeout: float | None) -> None:
        if write.once is not None:
            raise InvalidCommand("a block has one key for all of its writes; pass `once` to `commit`")
        if self._is_isolated and not self._writes:
            write = write._replace(words=(*write.words, "ISOLATED"))
        super()._submit(write, timeout)

    def _commit(self, once: str | None, timeout: float | None) -> Any:
        # The writes stay, so that the caller can commit them again after an UnknownOutcome.
        return self._session._in_order(self._session._write_block(tuple(self._writes), once), timeout)


class BaseBatch(_Collector):
    def _send(self, timeout: float | None) -> Any:
        writes, self._writes = self._writes, []
        return self._session._in_order(self._session._write_batch(writes), timeout)
