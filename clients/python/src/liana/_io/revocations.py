"""Refuses revoked certificates."""

import ssl
from pathlib import Path

# Begins each line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER.
LIST_LABEL = "Revocation list: "


def obey_revocations(context: ssl.SSLContext, authority: str | None, lists: str | Path | None) -> None:
    """Obeys the lists that the authority's file carries, and those in `lists`, or else beside that file."""
    if authority and not lists and Path(authority).with_suffix(".crl").exists():
        lists = Path(authority).with_suffix(".crl")
    if lists:
        context.load_verify_locations(lists)
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    lines = Path(authority).read_text(errors="replace").splitlines() if authority else []
    if carried := "".join(line for line in lines if LIST_LABEL in line):
        _refuse_serials_in(carried.upper(), context)


def _refuse_serials_in(carried: str, context: ssl.SSLContext) -> None:
    """OpenSSL would need a file, a list for every authority, and a clock that is not behind the list's.

    These lists are as trusted as their file, and a serial number has 120 random bits, so a search is enough.
    """

    def check(stream: ssl.SSLSocket | ssl.SSLObject) -> None:
        if (certificate := stream.getpeercert()) and str(certificate["serialNumber"]).zfill(32) in carried:
            raise ssl.SSLCertVerificationError("the certificate is revoked")

    class Socket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            check(self)

    class Object(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            check(self)

    context.sslsocket_class, context.sslobject_class = Socket, Object
