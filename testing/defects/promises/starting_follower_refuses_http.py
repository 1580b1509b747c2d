"""A follower restarts in a healthy cluster, and is asked for an object over HTTP as soon as it listens. It refuses for a moment, where it could wait."""

from cluster import *

start()
healthy()
saved(C(), "OBJ.PUT", 1, "t", "data")
port, refusals = ports("c-follower-1")[1], []


def ask_until_answered():
    for _ in range(20_000):
        try:
            (connection := http.client.HTTPConnection("127.0.0.1", port, timeout=10)).request("GET", "/v1/objects/1")
            if (response := connection.getresponse()).status == 200:
                return
            refusals.append(response.read().decode())
        except OSError:
            time.sleep(0.0005)


for _ in range(10):
    must("kill", "c-follower-1")
    (asker := threading.Thread(target=ask_until_answered)).start()
    must("start", "c-follower-1")
    asker.join()
verdict(refusals, f"{len(refusals)} reads were refused in ten starts" + (f": {refusals[0]}" if refusals else ""))
