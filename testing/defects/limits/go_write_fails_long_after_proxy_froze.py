"""Long after `liana proxy` has woken from a freeze, a lone write of the Go client ends in ErrUnknown after
10 s, with everything healthy.

Promises: a write is retried until it is answered (CL-2); "a connection that died while it was idle, as
when a serverless function is frozen, delays one call by about 30 ms" (CHANGELOG.md, format 13, of the
proxy too); the proxy closes a connection only "at a write that may have waited through a freeze"
(docs/use/proxy.md). This write is sent 10 s after the freeze, and straight after a lease that the proxy
has answered.

Trigger: the client has once made 40 writes together (the default PoolSize on four cores), so that it
has 40 idle connections. The proxy is stopped for 32 s, with no command under way. CONTROL=1 stops it
for 20 s. With the previous release's proxy it holds. DIRECT=1 uses and stops a follower instead.

Cause: `Relay::recover_from_freeze` (tools/proxy/src/relay.rs) sets `may_be_old` on every connection,
and nothing clears it, not even a `CLIENT LEASE`. So each pooled connection grants the lease, and is
then closed at the write. `Client.call` (clients/go/retries.go) takes one such connection for each
attempt, and backs off for up to a second in between, so its 10 s last for about 18 of them.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from doors import CONTROL, PROXY, proxy, start
from harness import PORT, TMP, Err, pid, verdict
from nodes import ask

shutil.copytree(os.environ.get("GO_CLIENT") or Path(__file__).resolve().parents[3] / "clients/go", "go")
os.makedirs("go/internal/app")
open("go/internal/app/main.go", "w").write("""package main
import ("bufio"; "context"; "fmt"; "os"; "time"; "github.com/redis/go-redis/v9"; "liana")
func main() {
	graph := liana.NewClient(&redis.Options{Addr: os.Args[1], PoolSize: 40})
	put := func(id int64) error {
		_, err := liana.PutObject(id, "t", []byte("x")).Do(context.Background(), graph.Session(""))
		return err
	}
	results := make(chan error)
	for i := 1; i <= 200; i++ { go func(id int64) { results <- put(id) }(int64(i)) }
	for i := 0; i < 200; i++ { if err := <-results; err != nil { panic(err) } }
	fmt.Println("warm")
	bufio.NewReader(os.Stdin).ReadString('\\n')
	for i := 0; i < 3; i++ {
		began := time.Now()
		err := put(999)
		fmt.Printf("%.1f s: %v\\n", time.Since(began).Seconds(), err)
	}
}
""")
subprocess.run(["go", "build", "-o", f"{TMP}/app", "./internal/app"], cwd="go", check=True)
start("--followers", 2, "--shards", 6, rtt=20)
port, victim = (PORT, pid("a-follower-1")) if os.environ.get("DIRECT") else (PROXY, proxy(PORT).pid)
app = subprocess.Popen(
    [f"{TMP}/app", f"127.0.0.1:{port}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
)
assert app.stdout.readline() == "warm\n"
os.kill(victim, signal.SIGSTOP)
time.sleep(20 if CONTROL else 32)
os.kill(victim, signal.SIGCONT)
time.sleep(10)
assert not isinstance(ask(port, "OBJ.PUT", 998, "t", "x"), Err), "set-up: a new connection cannot write"
writes = app.communicate("\n")[0].splitlines()
verdict(any("<nil>" not in it for it in writes), f"three writes in turn, 10 s after the freeze: {writes}")
