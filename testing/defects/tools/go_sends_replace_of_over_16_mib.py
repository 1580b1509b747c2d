"""The Go client sends a `ReplaceLinks` of over 16 MiB again and again for ten seconds, and then says that it
may have taken effect.

Trigger: 1,000 links of 60 KiB each. CONTROL=1 puts the same links in a transaction.
"""

from client_programs import CONTROL, go, output
from harness import PORT, serve, verdict
from nodes import saved

program = go(
    "replace",
    """package main
import ("context"; "fmt"; "os"; "time"; "github.com/redis/go-redis/v9"; "liana")
func main() {
	session, began := liana.NewClient(&redis.Options{Addr: os.Args[1]}).Session(""), time.Now()
	links, adds := []liana.Link{}, []liana.AnyWrite{}
	for id, data := int64(0), make([]byte, 60<<10); id < 1000; id++ {
		links = append(links, liana.Link{ID2: id, Data: data})
		adds = append(adds, liana.AddLink(1, "t", id).Data(data))
	}
	var err error
	if os.Args[2] == "block" {
		err = session.Transaction(context.Background(), adds...)
	} else {
		_, err = liana.ReplaceLinks(1, "t", links).Do(context.Background(), session)
	}
	fmt.Println(err, "after", time.Since(began).Round(time.Millisecond))
}
""",
)
assert serve().ok
saved(PORT, "LINK.DEFINE", "t")
got = output(program, f"127.0.0.1:{PORT}", "block" if CONTROL else "replace")
verdict(not got.startswith("liana: ERR the command is over 16 MiB"), got)
