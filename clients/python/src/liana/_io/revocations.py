"""Refuses revoked certificates."""

import base64
import re
import ssl
from pathlib import Path

# A line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER.
CARRIED_LIST = re.compile(rb"Revocation list: (\S*)")
PEM_LIST = re.compile(rb"-----BEGIN X509 CRL-----([^-]*)")


def obey_revocations(context: ssl.SSLContext, authority: str | None, lists: str | Path | None) -> None:
    """Obeys the lists that the authority's file carries, and those in `lists`, or else beside that file."""
    if authority and not lists and Path(authority).with_suffix(".crl").exists():
        lists = Path(authority).with_suffix(".crl")
    carried = CARRIED_LIST.findall(Path(authority).read_bytes()) if authority else []
    encoded = [bytes.fromhex(text.decode()) for text in carried]
    if lists:
        # This fails if the file is empty or malformed.
        ssl.create_default_context(cafile=lists)
        if not (given := PEM_LIST.findall(Path(lists).read_bytes())):
            raise ssl.SSLError(f"{lists} holds no revocation list")
        encoded += map(base64.b64decode, given)
    if encoded:
        _refuse_serials_in(b"".join(encoded), context)


def _is_listed(serial: int, lists: bytes) -> bool:
    """An entry of a list is the serial number as a DER integer, and then one of the two forms of a time."""
    length = serial.bit_length() // 8 + 1
    integer = bytes([2, length]) + serial.to_bytes(length, "big", signed=True)
    return any(integer + time in lists for time in (b"\x17\x0d", b"\x18\x0f"))


def _refuse_serials_in(lists: bytes, context: ssl.SSLContext) -> None:
    """OpenSSL would need a file, a list for every authority, and a clock that is not behind the list's.

    These lists are as trusted as the authority's file, so a search is enough.
    """

    def check(stream: ssl.SSLSocket | ssl.SSLObject) -> None:
        if (certificate := stream.getpeercert()) and _is_listed(
            int(str(certificate["serialNumber"]), 16), lists
        ):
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
