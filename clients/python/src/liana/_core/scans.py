"""The commands of a scan, and their replies."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypedDict

from ..errors import LianaError
from ..values import SCAN_END, ScannedLink, ScannedObject, ScanPage
from .calls import Calls
from .commands import Command
from .steps import Plan
from .type_hints import A


class ScanOptions(TypedDict, total=False):
    cursor: str | None
    page_size: int
    part: int
    parts: int


@dataclass(slots=True)
class Scan(Generic[A]):
    calls: Calls
    command: str
    type: str
    item: Callable[..., A]
    cursor: str | None = None
    page_size: int = 1000
    part: int = 0
    parts: int = 1

    def has_ended(self) -> bool:
        return self.cursor == SCAN_END

    def next_page(self) -> Plan[ScanPage[A]]:
        options = ("COUNT", self.page_size, "PART", self.part, self.parts)
        # A page may cross regions, so it must not hold up the connection for reads.
        command = Command(self.part, "write", (self.command, self.type, self.cursor or "0", *options))
        [reply] = yield from self.calls.ask_all([command])
        if isinstance(reply, LianaError):
            raise reply
        self.cursor = reply[0].decode() if reply[0] else SCAN_END
        return ScanPage([self.item(*fields) for fields in reply[1]], self.cursor)


def of_objects(calls: Calls, type: str, options: ScanOptions) -> Scan[ScannedObject]:
    return Scan(calls, "OBJ.SCAN", type, ScannedObject, **options)


def of_links(calls: Calls, type: str, options: ScanOptions) -> Scan[ScannedLink]:
    return Scan(calls, "LINK.SCAN", type, ScannedLink, **options)
