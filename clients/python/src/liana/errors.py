"""One exception for each of the protocol's error codes."""

from typing import ClassVar


class LianaError(Exception):
    code: ClassVar[str] = ""


class InvalidCommand(LianaError):
    """The input is wrong, and nothing changed."""

    code = "ERR"


class InvalidToken(InvalidCommand):
    """The session's token is garbled, or is another cluster's. Drop the cookie and start afresh."""


class Conflict(LianaError):
    """The object is not at `if_version`, and nothing changed."""

    code = "CONFLICT"


class Unavailable(LianaError):
    """The nodes that the call needs cannot be reached. A refused write never takes effect."""

    code = "UNAVAILABLE"


class TimedOut(Unavailable, TimeoutError):
    """The call's `timeout` ran out. A write that ends so was never sent, or was refused."""


class Overloaded(LianaError):
    """The cluster is shedding load. A refused write never takes effect."""

    code = "OVERLOADED"


class UnknownOutcome(LianaError):
    """The write may take effect or not. To find out safely, repeat it with `once=error.once`.

    That holds in the same region, for five minutes from the first try.
    """

    code = "UNKNOWN"
    once: str | None = None


class Trimmed(LianaError):
    """The change feed no longer reaches back to the cursor. Start again from an export."""

    code = "TRIMMED"


class NoAuth(LianaError):
    """The cluster wants a password."""

    code = "NOAUTH"


class WrongPassword(LianaError):
    code = "WRONGPASS"


class NoPermission(LianaError):
    """This user may not run the command."""

    code = "NOPERM"


_BY_CODE = {kind.code: kind for kind in LianaError.__subclasses__()}


def error_for(code: str, message: str) -> LianaError:
    # A bad token has no code of its own, but it comes from a cookie, so an app must tell it from a bug.
    if code == "ERR" and message.startswith(("the session token", "joined session tokens")):
        return InvalidToken(message)
    if code == "UNAVAILABLE" and message.startswith("the command's timeout passed"):
        return TimedOut(message)
    if code == "EXECABORT":
        return InvalidCommand(message)
    return _BY_CODE.get(code, LianaError)(message)
