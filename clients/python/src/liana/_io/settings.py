"""The options that say how to connect."""

import math
import os
import ssl as tls
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Self

from .revocations import read_lists


@dataclass(frozen=True, repr=False)
class Settings:
    """The options have the same names as in redis-py. `ssl` is True, or a context of your own.

    `ssl_ca_certs` alone turns TLS on too, so that a password meant for TLS never travels without it.
    `ssl_crl`, which redis-py lacks, is the path of a cluster's `ca.crl`. By default, that is the file beside
    `ssl_ca_certs`, if there is one. The lists in `ssl_ca_certs` itself are obeyed too.
    """

    username: str | bytes | None = None
    password: str | bytes | None = None
    client_name: str | bytes | None = None
    ssl: bool | tls.SSLContext = False
    ssl_ca_certs: str | None = None
    ssl_crl: str | None = None
    # A follower answers within five seconds, whatever has failed behind it.
    socket_timeout: float = 6
    socket_connect_timeout: float = 2

    @classmethod
    def of(cls, **options: Any) -> Self:
        """None stands for the default, even as a timeout, since no call may wait for ever."""
        given = {name: value for name, value in options.items() if value is not None}
        if unknown := options.keys() - cls.__dataclass_fields__.keys():
            raise TypeError(f"the client has no option {min(unknown)!r}")
        for name in given.keys() & {"username", "password", "client_name"}:
            if not isinstance(given[name], str | bytes):
                raise TypeError(f"{name} must be a str or bytes")
            given[name] = given[name] if isinstance(given[name], bytes) else given[name].encode()
        for name in given.keys() & {"ssl_ca_certs", "ssl_crl"}:
            given[name] = os.fsdecode(given[name])
        for name in given.keys() & {"socket_timeout", "socket_connect_timeout"}:
            if not isinstance(given[name], int | float):
                raise TypeError(f"{name} must be a number of seconds, or None")
            if not 0 < given[name] < math.inf:
                raise ValueError(f"{name} must be positive and finite, or None")
        if not isinstance(given.get("ssl", False), int) and not hasattr(given["ssl"], "wrap_socket"):
            raise TypeError("ssl must be True, False or an SSLContext")
        return cls(**given)

    @property
    def tls_context(self) -> tls.SSLContext | None:
        if not isinstance(self.ssl, int):
            return self.ssl
        if not (self.ssl or self.ssl_ca_certs or self.ssl_crl):
            return None
        # gevent replaces the class of contexts, and an earlier one then no longer works.
        if tls.SSLContext not in self._contexts:
            self._contexts[tls.SSLContext] = tls.create_default_context(cafile=self.ssl_ca_certs)
        return self._contexts[tls.SSLContext]

    @cached_property
    def _contexts(self) -> dict[type, tls.SSLContext]:
        return {}

    @cached_property
    def revocation_lists(self) -> bytes:
        return read_lists(self.ssl_ca_certs, self.ssl_crl)

    def handshake(self) -> list[tuple[str | bytes, ...]]:
        user = (self.username,) if self.username else ()
        login = [("AUTH", *user, self.password)] if self.password else []
        name = ("SETNAME", self.client_name) if self.client_name else ()
        return [*login, ("HELLO", "3", *name), ("CLIENT", "TICKETS")]


def seeds_of(addresses: str | Sequence[str]) -> list[str]:
    seeds = [addresses] if isinstance(addresses, str) else list(addresses)
    # Errors quote addresses, so none may have a password in it.
    if any("@" in seed for seed in seeds):
        raise ValueError("expected an address such as 'localhost:7379'; give a password as `password`")
    if not seeds or not all(":" in seed and _is_port(seed.rpartition(":")[2]) for seed in seeds):
        raise ValueError(f"expected one or more addresses such as 'localhost:7379', not {addresses!r}")
    return seeds


def _is_port(text: str) -> bool:
    return text.isdecimal() and int(text) < 1 << 16
