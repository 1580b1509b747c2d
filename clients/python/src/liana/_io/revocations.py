"""Finds the lists of revoked certificates."""

import ssl
from pathlib import Path
from tempfile import TemporaryDirectory

# Begins each line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER.
LIST_LABEL = "Revocation list: "


def obey_revocations(context: ssl.SSLContext, authority: str | None, lists: str | Path | None) -> None:
    """Loads the lists that the authority's file carries, and those in `lists`, or else beside that file."""
    if authority and not lists and Path(authority).with_suffix(".crl").exists():
        lists = Path(authority).with_suffix(".crl")
    carried = _carried_lists(Path(authority)) if authority else ""
    if carried and not (lists and Path(lists).read_bytes() == carried.encode()):
        # The `ssl` module takes a list only from a file.
        with TemporaryDirectory() as folder:
            Path(folder, "ca.crl").write_text(carried)
            context.load_verify_locations(Path(folder, "ca.crl"))
    if lists:
        context.load_verify_locations(lists)
    if carried or lists:
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF


def _carried_lists(authority: Path) -> str:
    lines = map(str.strip, authority.read_text(errors="replace").splitlines())
    lists = (bytes.fromhex(line.removeprefix(LIST_LABEL)) for line in lines if line.startswith(LIST_LABEL))
    return "".join(map(ssl.DER_cert_to_PEM_cert, lists)).replace(" CERTIFICATE-", " X509 CRL-")
