"""While one of three followers is frozen, the Go client's reads through `liana proxy` miss their
deadlines, if they need a new connection.

Promise: docs/use/proxy.md, "A read that waits for a slow follower is also sent to another, and the loss
of a follower fails no read" (PX-2). The previous release's Go client keeps it against the same proxy.

Trigger: a follower has just frozen (no read has shown that to the proxy yet), and 20 cached reads with
a deadline of 500 ms begin at once, on a pool with one open connection. CONTROL=1 pauses nothing.
GO_CLIENT=PATH tries another copy of clients/go, such as that of 1d5d46e6.

Cause: `checkRegion` in clients/go/connections.go sends INFO on every new connection, before its first
command. The proxy forwards INFO (`Connection::forward`) on a new private link to a random follower, and
never hedges it, so it waits until that follower is given up, after a second.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from doors import CONTROL, PROXY, must, proxy, start
from harness import TMP, verdict
from nodes import put, tally

client = os.path.abspath(os.environ.get("GO_CLIENT") or Path(__file__).resolve().parents[3] / "clients/go")
shutil.copytree(client, "go")
os.makedirs("go/internal/burst")
open("go/internal/burst/main.go", "w").write("""package main
import ("bufio"; "context"; "fmt"; "os"; "time"; "github.com/redis/go-redis/v9"; "liana")
func main() {
	session := liana.NewClient(&redis.Options{Addr: os.Args[1]}).Session("")
	burst := func(n int) {
		results := make(chan error)
		for i := 1; i <= n; i++ {
			go func(id int64) {
				ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
				defer cancel()
				results <- session.Read(ctx, liana.Obj(id))
			}(int64(i))
		}
		failed := 0
		for i := 0; i < n; i++ { if <-results != nil { failed++ } }
		fmt.Println(failed)
	}
	burst(1)
	bufio.NewReader(os.Stdin).ReadString('\\n')
	burst(20)
}
""")
subprocess.run(["go", "build", "-o", f"{TMP}/burst", "./internal/burst"], cwd="go", check=True)
nodes = start("--followers", 3, "--shards", 6, rtt=20)
ports = [nodes[f"a-follower-{n}"]["port"] for n in (1, 2, 3)]
put(ports[0], range(1, 21), "x")
proxy(*ports)
failed = []
for round in range(3):
    time.sleep(3)
    [tally(port, range(1, 21)) for port in ports]
    # Hedges may add 5% to the reads, so the proxy must have seen some.
    assert tally(PROXY, list(range(1, 21)) * 200) == {"x": 4000}
    app = subprocess.Popen(
        [f"{TMP}/burst", f"127.0.0.1:{PROXY}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    assert app.stdout.readline() == "0\n"
    victim = f"a-follower-{round + 1}"
    CONTROL or must("pause", victim)

    failed.append(int(app.communicate("\n")[0]))
    must("resume", victim)
verdict(any(failed), f"of three bursts of 20 cached reads, {failed} missed a deadline of 500 ms")
