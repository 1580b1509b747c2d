"""One socket, which all callers share. It takes tickets, so no reply waits for a slower one before it."""

import time
from collections import deque
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import hiredis

from .._core.attempts import Stopwatch
from .._core.monitor import TICK_SECONDS, Progress
from .._core.region import decode_info
from .._core.steps import ConnectionKind, NoAnswer, Origin, Outcome, Request, Words, error_in
from ..errors import InvalidCommand, LianaError, Overloaded, error_for
from .loop import Cancellable, Transport

if TYPE_CHECKING:
    from .job import Job
    from .pool import Pool

# A follower hangs up on a longer command, which would leave every write on the connection without an outcome.
MAX_COMMAND_BYTES = 16 << 20
# A retry that has waited this long for the handshake, as through a freeze, might outlive its ONCE key.
HANDSHAKE_SECONDS = 20
# A follower takes a connection's writes for only 45 s after its lease, so no proxy can hold one long.
RENEW_LEASE_SECONDS = 15
LEASE = ("CLIENT", "LEASE")
# A firewall, or a freeze of the process, may have ended a connection that has been idle for this long.
IDLE_SECONDS = 1
# Such a connection is replaced if its next command gets no reply in this many ticks, and two round trips.
# Ticks are counted, so that a client that was itself stalled gives up nothing.
TICKS_IN_DOUBT = 5
# An older follower refuses these. It then says nil for an absent object, and orders all sessions' writes.
OPTIONS = (("CLIENT", "ABSENCES"), ("CLIENT", "UNORDERED"))


def encode(words: Words) -> bytes:
    # hiredis crashes if a signal handler raises while it prints a number. The common words take no call.
    printed: Any = [
        word
        if type(word) is str
        else f"{word}"
        if type(word) is int and 0 <= word < 1 << 64
        else _checked(word)
        for word in words
    ]
    try:
        command: bytes = hiredis.pack_command(tuple(printed))
    except (TypeError, ValueError, BufferError) as error:
        raise InvalidCommand(f"arguments must be bytes, text or numbers: {error}") from None
    return command


def _checked(word: object) -> object:
    """hiredis crashes on a number that is too long for Python to print, and ignores a view's stride."""
    if isinstance(word, int):
        if word.bit_length() > 64:
            raise InvalidCommand("a number is over 64 bits")
        return repr(word)
    if isinstance(word, memoryview) and not word.c_contiguous:
        raise InvalidCommand("a memoryview must be contiguous")
    return word


def encode_request(request: Request) -> bytes:
    # A block is one piece, so no other command can come inside it, and no write can go without its MULTI.
    command = (
        b"".join(map(encode, (*request.queued, request.words))) if request.queued else encode(request.words)
    )
    if len(command) > MAX_COMMAND_BYTES:
        raise InvalidCommand("the command is over 16 MiB")
    return command


class Call:
    """A request, which may be sent on several connections. The first answer wins, or else the last error."""

    __slots__ = ("attempts", "command", "has_timeout", "job", "place", "request", "was_sent")

    def __init__(self, request: Request, job: "Job[Any]", place: int) -> None:
        self.request, self.job, self.place = request, job, place
        self.command, self.attempts, self.was_sent, self.has_timeout = b"", 0, False, False


class Attempt:
    __slots__ = ("acknowledgments_owed", "call", "deadline", "is_hedged", "open_tickets", "reply")

    def __init__(self, call: Call, deadline: float) -> None:
        self.call, self.deadline, self.is_hedged, self.open_tickets = call, deadline, False, 0
        self.acknowledgments_owed = len(call.request.queued)
        self.reply: Any = None


class Connection:
    def __init__(
        self, pool: "Pool", origin: Origin, kind: ConnectionKind, progress: Progress, region: str | None
    ) -> None:
        self.progress = progress
        self.is_closed = False
        self.origin, self.kind = origin, kind
        self._pool, self._settings, self._loop = pool, pool.settings, pool.loop
        self._parser = hiredis.Reader(replyError=_refusal)
        self._transport: Transport | None = None
        self._region = region
        self._handshake = [*self._settings.handshake(), *OPTIONS, *([("INFO",)] if region else [])]
        # No command leaves until the handshake is answered, so any that fail before then were not sent.
        self._handshake_replies_left = len(self._handshake)
        self._unsent: list[Attempt] = []
        self._waiting: deque[Attempt] = deque()
        # Each ticket has its item's position in the reply, or None if it replaces the whole reply.
        self._tickets: dict[int, tuple[Attempt, int | None]] = {}
        self._timer: Cancellable | None = None
        self._opened = Stopwatch()
        self._leased: Stopwatch | None = None
        self._awaits_lease = False
        # This is the wall clock's time, which goes on while the machine is suspended.
        self._used_at = time.time()
        self._greeted_at = self._round_trip = 0.0
        self._doubt: Cancellable | None = None

    def open(self) -> None:
        host, _, port = self.origin.address.rpartition(":")
        self._loop.connect(self, host.strip("[]"), int(port))

    def send(self, call: Call) -> None:
        is_quiet = not (self._waiting or self._unsent)
        if is_quiet:
            now = time.time()
            if not (0 <= now - self._used_at < IDLE_SECONDS or self._tickets or self._handshake_replies_left):
                # A write waits for a new lease, so it is not sent on a dead connection, to an unknown end.
                self._leased = None
                self._await_sign_of_life(TICKS_IN_DOUBT + int(2 * self._round_trip / TICK_SECONDS))
            self._used_at = now
        call.attempts += 1
        self.progress.sent += 1
        self._unsent.append(Attempt(call, time.monotonic() + self._settings.socket_timeout))
        self._timer = self._timer or self._loop.call_later(
            self._settings.socket_timeout, self._check_deadline
        )
        if is_quiet:
            self._flush()
        elif len(self._unsent) == 1:
            # On a busy connection, all that is sent in one iteration of the loop shares a packet.
            self._loop.call_soon(self._flush)

    def attempts(self) -> Iterator[Attempt]:
        """The attempts that have no answer yet, oldest first."""
        yield from dict.fromkeys(attempt for attempt, _ in self._tickets.values())
        yield from self._waiting
        yield from self._unsent

    def close(self, reason: object, refusal: LianaError | None = None) -> None:
        message = f"no answer from {self.origin.address}: {reason}"
        for attempt in self._hang_up():
            self._finish(attempt, refusal or NoAnswer(message, sent=attempt.call.was_sent))

    def give_up(self) -> list[Call]:
        """Closes the connection, and returns the calls that are still awaited."""
        calls = []
        for attempt in self._hang_up():
            if attempt.call.request.answered_by:
                self._finish(attempt, None)
            else:
                attempt.call.attempts -= 1
                self.progress.finished += 1
                calls.append(attempt.call)
        return calls

    def connection_made(self, transport: Transport) -> None:
        if self.is_closed:
            return transport.abort()
        self._transport, self._greeted_at = transport, time.monotonic()
        transport.write(b"".join(map(encode, self._handshake)))

    def connection_lost(self, error: Exception | None) -> None:
        if self._doubt:
            self._pool.replace(self)
        else:
            self.close(str(error) or repr(error) if error else "it closed the connection")

    def data_received(self, data: bytes) -> None:
        if self._doubt:
            self._doubt.cancel()
            self._doubt = None
        try:
            self._parser.feed(data)
            while not self.is_closed and (reply := self._parser.gets()) is not False:
                if self._handshake_replies_left:
                    self._take_handshake(reply)
                elif type(reply) is hiredis.PushNotification:
                    self._take_push(reply[1], reply[2])
                elif not self._waiting:
                    self._take_lease(reply)
                elif self._waiting[0].acknowledgments_owed:
                    self._take_acknowledgment(self._waiting[0], reply)
                else:
                    self.progress.replied += 1
                    self._take_reply(self._waiting.popleft(), reply)
        except hiredis.ProtocolError as error:
            self.close(error)
        except BaseException:
            # A signal handler may have raised between reading a reply and matching it with its command.
            self._pool.recover()
            raise

    def _hang_up(self) -> list[Attempt]:
        self.is_closed = True
        for timer in self._timer, self._doubt:
            if timer:
                timer.cancel()
        if self._transport:
            self._transport.abort()
        self.progress.replied += len(self._waiting) + len(self._unsent)
        attempts = list(self.attempts())
        self._transport = self._doubt = None
        self._unsent, self._waiting, self._tickets = [], deque(), {}
        return attempts

    def _await_sign_of_life(self, ticks: int) -> None:
        if ticks:
            self._doubt = self._loop.call_later(TICK_SECONDS, lambda: self._await_sign_of_life(ticks - 1))
        else:
            self._pool.replace(self)

    def _take_handshake(self, reply: Any) -> None:
        if isinstance(reply, LianaError) and self._handshake[-self._handshake_replies_left] not in OPTIONS:
            return self.close(reply, refusal=reply)
        if self._opened.elapsed() > HANDSHAKE_SECONDS:
            return self.close("it took too long to connect")
        if (
            self._region
            and self._handshake_replies_left == 1
            and decode_info(reply)["region"] != self._region
        ):
            return self.close(f"it is no longer in the region {self._region!r}")
        self._round_trip = self._round_trip or time.monotonic() - self._greeted_at
        self._handshake_replies_left -= 1
        self._flush()

    def _take_lease(self, reply: Any) -> None:
        # An older follower replies with an error, and takes writes without a lease.
        if not (self._awaits_lease and self._leased):
            return self.close(reply if isinstance(reply, LianaError) else "it replied to no command")
        self._awaits_lease = False
        if self._leased.elapsed() > HANDSHAKE_SECONDS:
            self.close("it took too long to renew the lease")
        self._flush()

    def _take_acknowledgment(self, attempt: Attempt, reply: Any) -> None:
        attempt.acknowledgments_owed -= 1
        if isinstance(reply, LianaError) and attempt.reply is None:
            attempt.reply = reply

    def _take_reply(self, attempt: Attempt, reply: Any) -> None:
        if attempt.reply is not None and isinstance(reply, LianaError):
            # The error of a block's bad command says more than the EXECABORT that follows it.
            reply = attempt.reply
        elif type(reply) is int:
            self._tickets[reply], attempt.open_tickets = (attempt, None), 1
        elif type(reply) is list and int in map(type, reply) and attempt.call.request.words[0] == "READ":
            for place, item in enumerate(reply):
                if type(item) is int:
                    self._tickets[item] = (attempt, place)
                    attempt.open_tickets += 1
        attempt.reply = reply
        if not attempt.open_tickets:
            self._finish(attempt, reply)

    def _take_push(self, ticket: int, answer: Any) -> None:
        attempt, place = self._tickets.pop(ticket)
        if place is None:
            attempt.reply = answer
        else:
            attempt.reply[place] = answer
        attempt.open_tickets -= 1
        if not attempt.open_tickets:
            self._finish(attempt, attempt.reply)

    def _finish(self, attempt: Attempt, outcome: Outcome) -> None:
        call, error = attempt.call, error_in(outcome)
        call.attempts -= 1
        self.progress.finished += 1
        if isinstance(error, Overloaded):
            self.progress.overloaded += 1
        if call.request.answered_by:
            call.job.forget(call)
        elif not (error and call.attempts):
            call.job.settle(call, error or outcome, self.origin)

    def _flush(self) -> None:
        if self._handshake_replies_left or self._awaits_lease or not self._transport or not self._unsent:
            return
        if self.kind == "write" and (not self._leased or self._leased.elapsed() > RENEW_LEASE_SECONDS):
            # Nothing is sent until the reply, so the follower knows how old the later writes can be.
            self._leased, self._awaits_lease = Stopwatch(), True
            return self._transport.write(encode(LEASE))
        attempts, self._unsent, commands = self._unsent, [], []
        for attempt in attempts:
            if attempt.call.request.answered_by:
                # Nobody awaits it, and its caller may have been told that it was never sent.
                self.progress.replied += 1
                self._finish(attempt, None)
            else:
                attempt.call.was_sent = True
                self._waiting.append(attempt)
                commands.append(attempt.call.command)
        self._transport.write(b"".join(commands))

    def _check_deadline(self) -> None:
        oldest, self._timer = next(self.attempts(), None), None
        if oldest and oldest.deadline <= time.monotonic():
            self.close(f"it was silent for {self._settings.socket_timeout} s")
        elif oldest:
            self._timer = self._loop.call_later(oldest.deadline - time.monotonic(), self._check_deadline)


def _refusal(line: str) -> LianaError:
    code, _, message = line.partition(" ")
    return error_for(code, message)
