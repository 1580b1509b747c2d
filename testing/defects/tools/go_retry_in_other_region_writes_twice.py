"""The Go client retries a write at an address that has come to lead to another region, so one `AddObject`
makes two objects, and success is reported.

Trigger: a TCP load balancer loses one reply, and sends the next connection to a follower of another
region, as a regional failover of a name or a balancer does. CONTROL=1 sends it to another follower of the
same region.
"""

import select
import socket
import threading

from client_programs import CONTROL, go, output, start
from harness import PORT, verdict
from nodes import saved

program = go(
    "retry",
    """package main
import ("context"; "fmt"; "os"; "github.com/redis/go-redis/v9"; "liana")
func main() {
	session := liana.NewClient(&redis.Options{Addr: os.Args[1]}).Session("")
	fmt.Println(liana.AddObject("post", []byte("x")).Do(context.Background(), session))
}
""",
)
nodes = start()
first, second = nodes["a-follower-1"]["port"], nodes["a-follower-2" if CONTROL else "b-follower-1"]["port"]
listener, lost = socket.create_server(("127.0.0.1", PORT + 1100)), threading.Event()


def relay(client, follower):
    has_write = False
    while True:
        for side in select.select([client, follower], [], [])[0]:
            chunk = side.recv(1 << 16)
            has_write |= b"OBJ.ADD" in chunk
            if side is follower and has_write and not lost.is_set():
                chunk = lost.set()
            if not chunk:
                return client.close(), follower.close()
            (client if side is follower else follower).sendall(chunk)


def balance():
    while True:
        client = listener.accept()[0]
        follower = socket.create_connection(("127.0.0.1", second if lost.is_set() else first))
        threading.Thread(target=relay, args=(client, follower), daemon=True).start()


threading.Thread(target=balance, daemon=True).start()
got = output(program, f"127.0.0.1:{PORT + 1100}")
assert lost.is_set()
ids, cursor = [], 0
while cursor is not None:
    cursor, items = saved(PORT, "OBJ.SCAN", "post", cursor)
    ids += [it[0] for it in items]
verdict(len(ids) != 1, f"one AddObject made the objects {ids}; the call returned {got}")
