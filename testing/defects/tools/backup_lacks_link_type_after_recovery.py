"""A restored cluster is recovered from an older copy after a backup has read its rows, and before it has read the link types. The backup exits
with 0, and lacks the type of its own links."""

from recovered_in_backup import *

c, has_cut, recovered = start(), threading.Event(), threading.Event()
saved(c, "LINK.DEFINE", "follows")
saved(c, "LINK.ADD", 1, "follows", 2)


def recover_after_rows(data, _):
    if b"SHARD.OPENCUT" in data:
        has_cut.set()
    # The link types are also read for the cut, but only the last ids are asked of shard 0.
    if b"SHARD.RESERVE\r\n$1\r\n0\r\n" in data and has_cut.is_set() and not recovered.is_set():
        lose_and_recover()
        recovered.set()
    return data


start_proxy(PROXY_PORT, recover_after_rows, lambda data: data.replace(b":%d\r" % PORT, b":%d\r" % PROXY_PORT))
code, output = liana("backup", "--connect", f"127.0.0.1:{PROXY_PORT}", f"{TMP}/copy")
assert recovered.is_set() and (code == 0 or "recovered meanwhile" in output), output
has_type = any("follows" in open(name).read() for name in glob.glob(f"{TMP}/copy/*.json"))
verdict(code == 0 and not has_type, f"the backup exited with {code}, and {'has' if has_type else 'lacks'} the link type")
