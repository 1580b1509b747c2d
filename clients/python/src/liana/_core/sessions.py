"""How a session's token follows its writes, blocks and batches, in both clients.

A write's reply has a token that covers the token that it was sent with. So a session sends one write, block
or batch at a time, and keeps the latest token. The writes of a batch each give a token that lacks the others,
and the follower then merges those into one.
"""

from abc import abstractmethod
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

from ..errors import InvalidCommand, LianaError
from ..values import Added, Changed, Cleared, Put
from .calls import Calls
from .steps import Plan
from .writes import AddedT, ChangedT, ClearedT, IdT, PutT, Write, Writes

WriteResult = Added | Put | Changed | Cleared | int
# The most writes and bytes of a batch that are in flight. More would wait until they timed out.
WINDOW_WRITES = 1000
WINDOW_BYTES = 8 << 20


def windows(writes: Sequence[Write]) -> Iterator[Sequence[Write]]:
    start = size = 0
    for end, write in enumerate(writes, 1):
        size += sum(len(word) for word in write.words if not isinstance(word, int))
        if end - start == WINDOW_WRITES or size >= WINDOW_BYTES or end == len(writes):
            yield writes[start:end]
            start, size = end, 0


class BaseSession(Writes[AddedT, IdT, PutT, ChangedT, ClearedT]):
    def __init__(self, calls: Calls, token: str | None) -> None:
        self._calls = calls
        self._token = token or ""

    @property
    def token(self) -> str:
        """The token that covers the session's writes so far. It needs no escaping in a cookie."""
        return self._token

    def _submit(self, write: Write) -> Any:
        return self._in_order(self._write(write))

    def _write(self, write: Write) -> Plan[Any]:
        result, version, token = yield from self._calls.write(write.id, write.words, self._token, write.once)
        self._token = token.decode()
        return write.decode(result, version)

    def _write_block(self, writes: Sequence[Write], once: str | None) -> Plan[list[WriteResult]]:
        if not writes:
            return []
        replies = yield from self._calls.write_block(writes, self._token, once)
        self._token = replies[-1][2].decode()
        return [write.decode(reply[0], reply[1]) for write, reply in zip(writes, replies, strict=True)]

    def _write_batch(self, writes: Sequence[Write]) -> Plan[list[WriteResult | LianaError]]:
        results: list[WriteResult | LianaError] = []
        for window in windows(writes):
            outcomes = yield from self._calls.write_batch(window, self._token)
            tokens = set()
            for write, outcome in zip(window, outcomes, strict=True):
                if isinstance(outcome, LianaError):
                    results.append(outcome)
                else:
                    results.append(write.decode(outcome[0], outcome[1]))
                    tokens.add(outcome[2].decode())
            if tokens:
                yield from self._adopt_tokens(window[0].id, list(tokens))
        return results

    def _adopt_tokens(self, id: int, tokens: list[str]) -> Plan[None]:
        # Joined tokens cover the same writes. They stay if no follower answers, so the results are not lost.
        self._token = ".".join(tokens)
        if len(tokens) > 1:
            with suppress(LianaError):
                self._token = yield from self._calls.merge_tokens(id, tokens)

    @abstractmethod
    def _in_order(self, plan: Plan[Any]) -> Any:
        """Runs the plan after the session's earlier writes, so that its token covers them and stays short."""


class _Collector(Writes[None, None, None, None, None]):
    def __init__(self, session: BaseSession[Any, Any, Any, Any, Any]) -> None:
        self._session = session
        self._writes: list[Write] = []

    def __len__(self) -> int:
        return len(self._writes)

    def _submit(self, write: Write) -> None:
        if not isinstance(write.id, int):
            raise InvalidCommand(f"an id must be an int, not {write.id!r}")
        if write.id.bit_length() > 64:
            raise InvalidCommand("an id is over 64 bits")
        for word in write.words:
            if not isinstance(word, bytes | str | int | memoryview):
                raise InvalidCommand(f"arguments must be bytes, text or numbers, not {type(word).__name__}")
        self._writes.append(write)


class BaseBlock(_Collector):
    def _submit(self, write: Write) -> None:
        if write.once is not None:
            raise InvalidCommand("a block has one key for all of its writes; pass `once` to `commit`")
        super()._submit(write)

    def _commit(self, once: str | None) -> Any:
        # The writes stay, so that the caller can commit them again after an UnknownOutcome.
        return self._session._in_order(self._session._write_block(tuple(self._writes), once))


class BaseBatch(_Collector):
    def _send(self) -> Any:
        writes, self._writes = self._writes, []
        return self._session._in_order(self._session._write_batch(writes))
