"""Refuses revoked certificates."""

import base64
import re
import ssl
from pathlib import Path

# A line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER.
CARRIED_LIST = re.compile(rb"Revocation list: (\S*)")
PEM_LIST = re.compile(rb"-----BEGIN X509 CRL-----([^-]*)")
# A certificate's version, and the tag and the length of the serial number that follows it.
BEFORE_SERIAL = re.compile(rb"\xa0\x03\x02\x01\x02(\x02.)", re.DOTALL)


def read_lists(authority: str | None, lists: str | Path | None) -> bytes:
    """Joins the lists that the authority's file carries, and those in `lists`, or else beside that file."""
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
    return b"".join(encoded)


def refuse_if_listed(stream: ssl.SSLSocket | ssl.SSLObject, lists: bytes) -> None:
    """OpenSSL would need a file, a list for every authority, and a clock that is not behind the list's.

    These lists are as trusted as the authority's file, so a search is enough. An entry is the serial number,
    and then one of the two forms of a time.
    """
    if not lists:
        return
    certificate = stream.getpeercert(True) or b""
    if not (header := BEFORE_SERIAL.search(certificate, endpos=20)):
        raise ssl.SSLCertVerificationError("only a certificate of version 3 can be checked for a revocation")
    serial = certificate[header.start(1) : header.end() + header[1][1]]
    if any(serial + time in lists for time in (b"\x17\x0d", b"\x18\x0f")):
        raise ssl.SSLCertVerificationError("the certificate is revoked")
