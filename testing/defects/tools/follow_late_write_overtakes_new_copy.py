"""The network delays a write of a `liana follow` that is then killed. The next run copies the tables again, and waits only six seconds
for such writes. When the write arrives, it overwrites the newer value of the copy for good."""

from pgtools import *
from proxy import start_proxy
import pgtools

PROXY = PORT + 10
delayed = []


def keep_back_karma_1(chunk, server):
    return delayed.append((server, chunk)) if b'{"karma":1}' in chunk else chunk


serve()
postgres()
start_proxy(PROXY, keep_back_karma_1, lambda replies: replies.replace(b":%d\r\n" % PORT, b":%d\r\n" % PROXY))
sql("CREATE TABLE users (id bigint PRIMARY KEY, karma int); INSERT INTO users VALUES (1, 0)")
mapping("""[[objects]]\ntable = "users"\ntype = "user"\nid_space = 1\n""")
pgtools.PORT = PROXY
p = following()
sql("UPDATE users SET karma = 1")
assert until(lambda: delayed), p.log()
kill(p)
sql("UPDATE users SET karma = 2")
p = follow("--copy-again")
assert until(lambda: "Following PostgreSQL" in p.log(), 180), p.log()
for server, chunk in delayed:
    server.sendall(chunk)
time.sleep(2)
assert caught_up()
karma = data(C(), SPACE + 1)["karma"]
verdict(karma != 2, f"PostgreSQL has the karma 2, and Liana has {karma} after --wait")
