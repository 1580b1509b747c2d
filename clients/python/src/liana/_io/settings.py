"""The options that say how to connect."""

import ssl as tls
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

from .revocations import read_lists


@dataclass(frozen=True, repr=False)
class Settings:
    """The options have the same names as in redis-py. `ssl` is True, or a context of your own.

    `ssl_ca_certs` alone turns TLS on too, so that a password meant for TLS never travels without it.
    `ssl_crl`, which redis-py lacks, is the path of a cluster's `ca.crl`. By default, that is the file beside
    `ssl_ca_certs`, if there is one. The lists in `ssl_ca_certs` itself are obeyed too.
    """

    username: str | None = None
    password: str | None = None
    client_name: str | None = None
    ssl: bool | tls.SSLContext = False
    ssl_ca_certs: str | None = None
    ssl_crl: str | None = None
    # A follower answers within five seconds, whatever has failed behind it.
    socket_timeout: float = 6
    socket_connect_timeout: float = 2

    @cached_property
    def tls_context(self) -> tls.SSLContext | None:
        if isinstance(self.ssl, tls.SSLContext):
            return self.ssl
        if self.ssl or self.ssl_ca_certs or self.ssl_crl:
            return tls.create_default_context(cafile=self.ssl_ca_certs)
        return None

    @cached_property
    def revocation_lists(self) -> bytes:
        return read_lists(self.ssl_ca_certs, self.ssl_crl)

    def handshake(self) -> list[tuple[str, ...]]:
        user = (self.username,) if self.username else ()
        login = [("AUTH", *user, self.password)] if self.password else []
        name = ("SETNAME", self.client_name) if self.client_name else ()
        return [*login, ("HELLO", "3", *name), ("CLIENT", "TICKETS")]


def seeds_of(addresses: str | Sequence[str]) -> list[str]:
    seeds = [addresses] if isinstance(addresses, str) else list(addresses)
    # Errors quote addresses, so none may have a password in it.
    if any("@" in seed for seed in seeds):
        raise ValueError("expected an address such as 'localhost:7379'; give a password as `password`")
    if not seeds or not all(":" in seed and seed.rpartition(":")[2].isdigit() for seed in seeds):
        raise ValueError(f"expected one or more addresses such as 'localhost:7379', not {addresses!r}")
    return seeds
