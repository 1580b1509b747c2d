"""While a backup opens its views, a client retypes links over ones that an unfinished purge has yet to delete. The copied view no longer
has the old type, and the backup takes the new one for doomed. It exits with 0, and has those links under neither type.

The retypes come just before the tool's last views are asked for."""

from harness import *
from proxy import start_proxy

PERSON, MOVED = 50_000, range(0, 20_000, 100)


def links_kept():
    original = serve(f"{TMP}/original")
    c = C()
    assert c("LINK.DEFINE", "follows", "INVERSE", "fans") == c("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
    c.many(enc("LINK.ADD", fan, "follows", PERSON) for fan in range(20_000))
    c.many(enc("LINK.ADD", fan, "likes", PERSON) for fan in MOVED)
    shard, shards = c("LOCATE", PERSON)[0], int(re.search(rb"^shards:(\d+)", c("INFO"), re.M)[1])
    c.many([enc("LINK.CLEAR", PERSON, "fans"), enc("SHARD.PAUSE", shard, 30_000)])
    views, retyped = [0], threading.Event()

    def retype_before_last_views(data, _):
        views[0] += data.count(b"SHARD.READVIEW") + data.count(b"SHARD.OPENCUT")
        if views[0] > 2 * shards and not retyped.is_set():
            # The purged list's view must be the earlier one. A release that opens two views has it already.
            if b"SHARD.OPENCUT" in data:
                assert c("SHARD.OPENCUT", shard, 1)[0] > 0
            # One at a time, they could outlast the tool's pause on a busy machine, and it would start again.
            c.s.sendall(b"".join(enc("LINK.RETYPE", fan, "likes", PERSON, "follows") for fan in MOVED))
            assert all(c.read()[0] == 1 for _ in MOVED)
            retyped.set()
        return data

    start_proxy(PORT + 900, retype_before_last_views)
    code, output = liana("backup", "--connect", f"127.0.0.1:{PORT + 900}", f"{TMP}/copy")
    assert code == 0 and retyped.is_set(), output
    kill(original)
    restored = serve(f"{TMP}/restored")
    code, output = liana("restore", "--connect", f"127.0.0.1:{PORT}", f"{TMP}/copy")
    assert code == 0, output
    kept = sum(C()("LINK.COUNT", PERSON, kind)[1] for kind in ("fans", "liked_by"))
    kill(restored)
    return kept


kept = links_kept()
verdict(kept != len(MOVED), f"the restored copy has {kept} of the {len(MOVED)} retyped links")
