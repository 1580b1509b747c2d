"""The Go client sends its password to a follower that `ca.pem` lists as revoked, and believes its answers.

Trigger: `liana keys revoke` for a follower that goes on running, as a thief's copy would. The client is
made afterwards, with the new `ca.pem` as its RootCAs, as in examples/go. CONTROL=1 uses the TypeScript
client, with the same file.
"""

from client_programs import CONTROL, SOURCE, go, output
from harness import CA, PORT, TMP, login, secure, verdict
from nodes import run

passwords, _, _ = secure()
assert login(passwords["write"])("OBJ.PUT", 1, "t", "x")[0] == 1
if CONTROL:
    open("read.mjs", "w").write(f"""
import {{ Client, query }} from "{SOURCE}/clients/typescript/dist/src/index.js";
import {{ readFileSync }} from "node:fs";
const graph = new Client(process.argv[2], {{ password: process.argv[4],
  tls: {{ ca: readFileSync(process.argv[3]) }}, retryForMs: 500 }});
console.log(await graph.session().get(query.obj(1))
  .then((it) => `answered ${{it.data}}`, (error) => `refused: ${{error.message}}`));
graph.close();
""")
program = (
    ["node", "read.mjs"]
    if CONTROL
    else [
        go(
            "revoked",
            """package main
import ("context"; "crypto/tls"; "crypto/x509"; "fmt"; "os"; "time"; "github.com/redis/go-redis/v9"; "liana")
func main() {
	pem, _ := os.ReadFile(os.Args[2])
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	graph := liana.NewClient(&redis.Options{Addr: os.Args[1], Password: os.Args[3],
		TLSConfig: &tls.Config{RootCAs: roots}})
	session := graph.WithRetryFor(time.Second).Session("")
	if object, err := liana.Obj(1).Do(context.Background(), session); err != nil {
		fmt.Println("refused:", err)
	} else {
		fmt.Println("answered", string(object.Data))
	}
}
""",
        )
    ]
)


def read():
    return output(*program, f"127.0.0.1:{PORT}", CA, passwords["read"])


assert read() == "answered x"
run("keys", "revoke", "a-follower-1", "--keys", f"{TMP}/c.keys")
assert "Revocation list: " in open(CA).read()
got = read()
verdict(got.startswith("answered"), f"with a ca.pem that lists the follower as revoked: {got}")
