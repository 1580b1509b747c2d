"""The words of a PLAN command, and what its reply shows."""

from collections.abc import Hashable, Sequence
from itertools import repeat
from typing import Any

from ..errors import InvalidCommand, LianaError
from ..plans import Answers, Step
from ..query import Query
from .steps import Outcome, Words, error_in

AnyStep = Query[Any] | Step[Any]

MAX_STEPS = 32
_ALL = 2**63 - 1


class PlanCommand:
    def __init__(self, wanted: tuple[AnyStep, ...], name: str = "PLAN") -> None:
        self._wanted = wanted
        # The index of each step, by its words, so that equal steps are read once.
        self._steps: dict[Words, int] = {}
        self._places = [self._place(step, 1) for step in wanted]
        self._is_hidden = [at not in self._places or it[0] == "MERGE" for it, at in self._steps.items()]
        words: list[str | bytes | int] = [name]
        for step, at in self._steps.items():
            words += step if at in self._places else ("QUIET", *step)
        self.words = (*words, "VERSIONS") if any(self._is_hidden) else tuple(words)
        self.first_id: Any = next(iter(self._steps))[1]

    def __len__(self) -> int:
        return len(self._steps)

    def error_in(self, outcome: Outcome) -> LianaError | None:
        """A step that reads each of many ids has the error of one of them among its answers."""
        if error := error_in(outcome):
            return error
        for words, at in self._steps.items():
            if _is_ref(words[1]) and not self._is_hidden[at]:
                for _, answer in outcome[at]:
                    if type(answer) is not list and isinstance(answer, LianaError):
                        return answer
        return None

    def shown(self, reply: Sequence[Any]) -> tuple[list[Hashable], list[Any]]:
        """Each item that the plan has read, and a reply that begins with its version.

        The hidden lists are among them, since one that went back would show in the steps after it.
        """
        items: list[Hashable] = []
        replies: list[Any] = []
        for words, at in self._steps.items():
            if self._is_hidden[at]:
                numbers = reply[-1][at]
                ids = numbers[::2]
                replies += zip(numbers[1::2], repeat(0))
            elif _is_ref(words[1]):
                ids = [id for id, _ in reply[at]]
                replies += [answer for _, answer in reply[at]]
            else:
                ids = [words[1]]
                replies.append(reply[at])
            items += zip(ids, *map(repeat, words[2:3]), strict=False)
        return items, replies

    def decode(self, reply: Sequence[Any]) -> Answers:
        answers = [step.decode(reply[at]) for step, at in zip(self._wanted, self._places, strict=True)]
        return Answers(self._wanted, answers)

    def _place(self, step: AnyStep, depth: int) -> int:
        """Adds the step, after the one that it takes its ids from."""
        if depth > MAX_STEPS:
            raise InvalidCommand(f"a plan has at most {MAX_STEPS} steps")
        if isinstance(step, Step):
            ids = step.ids
            ref = f"@{self._place(ids.source, depth + 1) + 1}"
            if ids.offset or ids.limit is not None:
                ref += f":{ids.offset}:{_ALL if ids.limit is None else ids.limit}"
            words = tuple([ref if word is ids else word for word in step.words])
        elif isinstance(step, Query):
            words = step.words
        else:
            raise InvalidCommand(f"a plan's step must be a query or come from each(), not {step!r}")
        if step.words[1] is not getattr(step, "ids", None) and not isinstance(words[1], int):
            raise InvalidCommand(f"an id must be an int, not {words[1]!r}")
        return self._steps.setdefault(words, len(self._steps))


def _is_ref(id: object) -> bool:
    return isinstance(id, str)
