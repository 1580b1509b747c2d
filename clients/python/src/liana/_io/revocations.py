"""Finds the lists of revoked certificates."""

import ssl
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

# Begins each line of a cluster's `ca.pem` that holds a revocation list, as hexadecimal DER.
LIST_LABEL = "Revocation list: "


def obey_revocations(context: ssl.SSLContext, authority: str | None, lists: str | Path | None) -> None:
    """Loads the lists that the authority's file carries, and those in `lists`, or else beside that file."""
    if authority and not lists and Path(authority).with_suffix(".crl").exists():
        lists = Path(authority).with_suffix(".crl")
    carried = _carried_lists(Path(authority)) if authority else ""
    files = [Path(lists)] if lists else []
    with ExitStack() as cleanup:
        if carried and not any(file.read_bytes() == carried.encode() for file in files):
            # The `ssl` module takes a list only from a file.
            files.append(Path(cleanup.enter_context(TemporaryDirectory()), "ca.crl"))
            files[-1].write_text(carried)
        # Of an authority's lists from one second, OpenSSL consults the first. A list only grows.
        for file in sorted(files, key=lambda file: -file.stat().st_size):
            context.load_verify_locations(file)
    if files:
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF


def _carried_lists(authority: Path) -> str:
    lines = map(str.strip, authority.read_text(errors="replace").splitlines())
    lists = (bytes.fromhex(line.removeprefix(LIST_LABEL)) for line in lines if line.startswith(LIST_LABEL))
    return "".join(map(ssl.DER_cert_to_PEM_cert, lists)).replace(" CERTIFICATE-", " X509 CRL-")
