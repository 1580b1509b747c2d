"""A standalone server loses its older tables. `liana recover` then clears the unfinished purge that lies in an intact newer
one, so an acknowledged purge never finishes.
"""

from cluster import *

DATA, LINKS = f"{TMP}/data", 400_000
count = lambda: C()("LINK.COUNT", 5, "likes", "FRESH")[1]


def stop(p):
    p.terminate()
    p.wait(30)


p = serve()
c = C()
assert not isinstance(c("LINK.DEFINE", "likes"), Err)
c.many(enc("LINK.ADD", 5, "likes", n) for n in range(LINKS))
assert not isinstance(c("LINK.CLEAR", 5, "likes"), Err)
stop(p)
p = serve()
time.sleep(1)
left = count()
stop(p)
assert left > LINKS // 10, "set-up: the purge has finished"
for table in graph_tables(DATA):
    os.remove(table)

p = spawn(["serve", "--data", DATA, "--port", PORT, "--http-port", PORT + 1, "--memory", "64MiB"], "second.log")
recover = lambda *more: liana("recover", *more, "--connect", f"127.0.0.1:{PORT}")
assert until(lambda: "Lost:" in recover()[1], 20, 0.5), "set-up: nothing is lost"
rc, out = recover("--all", "--accept-loss")
assert rc == 0, out
until(lambda: count() == 0, 10, 0.5)
left = count()
verdict(left > 0, f"after `liana recover`, {left} of {LINKS} cleared links remain")
