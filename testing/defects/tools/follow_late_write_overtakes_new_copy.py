"""The network delays a write of a `liana follow` that is then killed. The next run copies the tables again, and waits only six seconds
for such writes. When the write arrives, it overwrites the newer value of the copy for good."""

from pgtools import *
import pgtools

PROXY = PORT + 10
delayed = []


def pump(source, destination, is_upstream):
    "Passes bytes on, and points discovery at the proxy. It keeps back the write of the karma 1, with its connection."
    try:
        while chunk := source.recv(1 << 16):
            if is_upstream and b'{"karma":1}' in chunk:
                return delayed.append((destination, chunk))
            destination.sendall(chunk.replace(b":%d\r\n" % PORT, b":%d\r\n" % PROXY))
    except OSError:
        pass


def proxy(listener):
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        for ends in (client, server, True), (server, client, False):
            threading.Thread(target=pump, args=ends, daemon=True).start()


serve()
postgres()
threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PROXY)),), daemon=True).start()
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
