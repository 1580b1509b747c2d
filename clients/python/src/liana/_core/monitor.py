"""Decides which followers are late, and which to avoid. docs/use/hedging.md gives the rules.

The monitor counts ticks, not time, so a client that was itself stalled does not blame a follower.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

TICK_SECONDS = 0.005
# The other durations are in ticks.
LATE_AFTER = 4
SHORTEST_PENALTY = 10
LONGEST_PENALTY = 2000
# A penalty reaches this after five ejections in a row. Such a follower is chronically slow.
CHRONIC_PENALTY = 160
PENALTY_HALF_LIFE = 200
OVERLOAD_LASTS = 200
# A follower's load score estimates how busy it is, and so whether it could take over reads. The score
# rises by a step in a tick when a reply is 10 ms old, and otherwise falls by one.
LOAD_SCORE_STEP, BUSY_LOAD_SCORE, MAX_LOAD_SCORE = 8, 16, 200


@dataclass(slots=True)
class Progress:
    """Running totals of the reads and pings at one follower. A ticket counts as a reply."""

    sent: int = 0
    replied: int = 0
    finished: int = 0
    overloaded: int = 0


class _Sample(NamedTuple):
    sent: int = 0
    replied: int = 0
    overloaded: int = 0
    is_awaited: bool = False


class Follower:
    def __init__(self) -> None:
        self.progress = Progress()
        # Whether to hedge the reads that wait for this follower, and whether to send it a PING.
        self.hedge = self.ping = False
        # While the follower is late, this is the count of replies at which it will have caught up.
        self.late_until: int | None = None
        self.overloaded_for = self.avoided_for = 0
        self._last_penalty = self._on_time_for = self._load_score = 0
        self._history = deque([_Sample()] * LATE_AFTER, LATE_AFTER)

    def is_idle(self) -> bool:
        return not (self.progress.finished < self.progress.sent or self.avoided_for or self.overloaded_for)

    def is_busy(self) -> bool:
        return self._load_score > BUSY_LOAD_SCORE

    def is_chronically_slow(self) -> bool:
        return self._last_penalty >= CHRONIC_PENALTY

    def observe(self) -> None:
        is_slow = self.progress.replied < self._history[LATE_AFTER // 2].sent
        self._load_score = (
            min(self._load_score + LOAD_SCORE_STEP, MAX_LOAD_SCORE)
            if is_slow
            else max(0, self._load_score - 1)
        )
        oldest, latest, now = self._history[0], self._history[-1], self.progress
        is_awaited = now.finished < now.sent
        self._history.append(_Sample(now.sent, now.replied, now.overloaded, is_awaited))
        has_refused = now.overloaded > latest.overloaded
        self.overloaded_for = OVERLOAD_LASTS if has_refused else max(0, self.overloaded_for - 1)

        owes_old_reply = now.replied < oldest.sent
        becomes_late = owes_old_reply and self.late_until is None
        if becomes_late:
            self.late_until = now.sent + 1
        elif not owes_old_reply and now.replied >= (self.late_until or 0):
            self.late_until = None
        # If only tickets are open, a stalled follower looks like a slow leader. A ping tells them apart.
        self.ping = becomes_late or (oldest.is_awaited and is_awaited and now.sent == oldest.replied)

    def advise(self, may_move_reads: bool) -> None:
        is_late = self.late_until is not None
        self.hedge = is_late and may_move_reads
        if self.hedge and not self.avoided_for:
            self._last_penalty = min(max(2 * self._last_penalty, SHORTEST_PENALTY), LONGEST_PENALTY)
            self.avoided_for, self._on_time_for = self._last_penalty, 0
        elif not is_late and self.avoided_for:
            self.avoided_for -= 1
        elif not is_late:
            self._on_time_for = (self._on_time_for + 1) % PENALTY_HALF_LIFE
            if self._on_time_for == 0:
                self._last_penalty //= 2


class Roster:
    """What a client's plans share with the monitor of each of its pools."""

    def __init__(self) -> None:
        self.addresses: Sequence[str] = ()
        # The monitor that has ticked last avoids the first, and sends the second no hedge.
        self.avoided: set[str] = set()
        self.shedding: set[str] = set()


class Monitor:
    def __init__(self) -> None:
        self.followers: dict[str, Follower] = {}
        self.avoided: set[str] = set()
        self.shedding: set[str] = set()
        # A seed address has a connection before it is known to be one of the region's followers.
        self._ever_seen: defaultdict[str, Follower] = defaultdict(Follower)

    def progress(self, address: str) -> Progress:
        return self._ever_seen[address].progress

    def watch(self, addresses: Iterable[str]) -> None:
        self.followers = {address: self._ever_seen[address] for address in addresses}

    def is_idle(self) -> bool:
        return all(follower.is_idle() for follower in self.followers.values())

    def tick(self) -> None:
        """Call this after reading the replies that have arrived. Missed ticks are skipped."""
        followers = self.followers.values()
        for follower in followers:
            follower.observe()
        busy = sum(follower.is_busy() for follower in followers)
        self.shedding = {address for address, follower in self.followers.items() if follower.overloaded_for}
        others = len(followers) - 1
        # In a large region some follower nearly always sheds load, which says nothing of the others.
        many = min(2 + others // 4, max(1, others))
        for follower in followers:
            # If most of the others are busy, or many shed load, they cannot take this follower's reads.
            others_are_busy = busy - follower.is_busy() > others // 2
            # But they have been carrying a chronically slow follower's reads, which may be why they are busy.
            others_have_room = not others_are_busy or follower.is_chronically_slow()
            others_shed = len(self.shedding) - (follower.overloaded_for > 0) >= many
            follower.advise(others_have_room and not others_shed)
        self._keep_enough_followers()
        self.avoided = {address for address, follower in self.followers.items() if follower.avoided_for}

    def _keep_enough_followers(self) -> None:
        """If too many followers are avoided, ends the penalties that have the least time left."""
        count = len(self.followers)
        avoided = [follower for follower in self.followers.values() if follower.avoided_for]
        avoided.sort(key=lambda follower: (follower.late_until is not None, follower.avoided_for))
        penalized = sum(follower.late_until is None for follower in avoided)
        carriers = [follower for follower in self.followers.values() if not follower.avoided_for]
        strained = sum(follower.is_busy() or follower.overloaded_for > 0 for follower in carriers)
        most_penalized = (count + 3) // 4 if 2 * strained > len(carriers) else count // 2
        for follower in avoided[: max(0, len(avoided) - count // 2, penalized - most_penalized)]:
            follower.avoided_for, follower.hedge = 0, False


class Budget:
    """A token bucket that allows one hedged item for every twenty that are read."""

    READS_PER_HEDGE = 20
    BURST = 10_000

    def __init__(self) -> None:
        self._reads = 0

    def note_reads(self, items: int) -> None:
        self._reads = min(self._reads + items, self.BURST * self.READS_PER_HEDGE)

    def try_hedge(self, items: int) -> bool:
        if self._reads < items * self.READS_PER_HEDGE:
            return False
        self._reads -= items * self.READS_PER_HEDGE
        return True
