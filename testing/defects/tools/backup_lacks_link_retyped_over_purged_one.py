"""While a backup opens its views, a client retypes links over ones that an unfinished purge has yet to delete. The copied view no longer
has the old type, and the backup takes the new one for doomed. It exits with 0, and has those links under neither type."""

from harness import *

PERSON, MOVED = 50_000, range(0, 20_000, 100)

original = serve(f"{TMP}/original")
c = C()
assert c("LINK.DEFINE", "follows", "INVERSE", "fans") == c("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
c.many(enc("LINK.ADD", fan, "follows", PERSON) for fan in range(20_000))
c.many(enc("LINK.ADD", fan, "likes", PERSON) for fan in MOVED)
c.many([enc("LINK.CLEAR", PERSON, "fans"), enc("SHARD.PAUSE", c("LOCATE", PERSON)[0], 30_000)])
has_first_views, retyped, one_at_a_time = threading.Event(), threading.Event(), threading.Lock()


def pass_on(source, destination, is_tool):
    while data := source.recv(1 << 16):
        with one_at_a_time:
            if is_tool and b"SHARD.OPENCUT" in data:
                has_first_views.set()
            if is_tool and b"SHARD.READVIEW" in data and has_first_views.is_set() and not retyped.is_set():
                assert all(c("LINK.RETYPE", fan, "likes", PERSON, "follows")[0] == 1 for fan in MOVED)
                retyped.set()
        destination.sendall(data)


def proxy(listener):
    while True:
        tool, server = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        for ends in (tool, server, True), (server, tool, False):
            threading.Thread(target=pass_on, args=ends, daemon=True).start()


threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PORT + 900)),), daemon=True).start()
code, output = liana("backup", "--connect", f"127.0.0.1:{PORT + 900}", f"{TMP}/copy")
assert code == 0 and retyped.is_set(), output
kill(original)
serve(f"{TMP}/restored")
code, output = liana("restore", "--connect", f"127.0.0.1:{PORT}", f"{TMP}/copy")
assert code == 0, output
kept = sum(C()("LINK.COUNT", PERSON, kind)[1] for kind in ("fans", "liked_by"))
verdict(kept < len(MOVED), f"the restored copy has {kept} of the {len(MOVED)} retyped links")
