"""A recovery has left links on one side only. A client deletes them after `liana check --repair` has looked at them, and before it adds
them again. The repair's condition is judged by the side that orders a link, which was absent before the delete too, so the links come back."""

from one_sided import *

c, served = lose_a_disk()
deleted, first_add = threading.Event(), threading.Lock()


def pass_on(source, destination, is_tool):
    while data := source.recv(1 << 16):
        with first_add:
            if is_tool and b"LINK.ADD" in data and not deleted.is_set():
                c.many(enc("LINK.DEL", user, "likes", post) for user, post in served)
                deleted.set()
        destination.sendall(data)


def proxy(listener):
    while True:
        tool, server = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        for ends in (tool, server, True), (server, tool, False):
            threading.Thread(target=pass_on, args=ends, daemon=True).start()


threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PORT + 900)),), daemon=True).start()
code, output = liana("check", "--repair", "--connect", f"127.0.0.1:{PORT + 900}")
assert deleted.is_set(), output
back = served & likes(c)
verdict(back, f"{len(back)} of {len(served)} links are served after their acknowledged deletes; the repair exited with {code}")
