"""A recovery has left links on one side only. A client deletes them after `liana check --repair` has looked at them, and before it adds
them again. The repair's condition is judged by the side that orders a link, which was absent before the delete too, so the links come back."""

from one_sided import *
from proxy import start_proxy

c, served = lose_a_disk()
deleted = threading.Event()


def delete_before_first_add(data, _):
    if b"LINK.ADD" in data and not deleted.is_set():
        c.many(enc("LINK.DEL", user, "likes", post) for user, post in served)
        deleted.set()
    return data


start_proxy(PORT + 900, delete_before_first_add)
code, output = liana("check", "--repair", "--connect", f"127.0.0.1:{PORT + 900}")
assert deleted.is_set(), output
back = served & likes(c)
verdict(back, f"{len(back)} of {len(served)} links are served after their acknowledged deletes; the repair exited with {code}")
