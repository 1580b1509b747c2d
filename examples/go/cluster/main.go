// Liana through go-redis's cluster client:
//
//	go run ./cluster HOST PORT
//
// It adds a post and a like, and then prints the data of each id that it is given on standard input. For a
// cluster with keys, set LIANA_CA and LIANA_PASSWORD.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, address := context.Background(), net.JoinHostPort(os.Args[1], os.Args[2])

	liana := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{address}, ReadTimeout: 6 * time.Second,
		TLSConfig: trust(os.Getenv("LIANA_CA")), Password: os.Getenv("LIANA_PASSWORD"),
	})
	token := "" // Keep one for each user, in a cookie.

	// go-redis takes the first argument for the key, unless it is told otherwise.
	send := func(command ...any) ([]any, error) {
		request := redis.NewCmd(ctx, append(command, "SESSION", token)...)
		if command[0] == "READ" {
			request.SetFirstKeyPos(2)
		}
		// Older versions go on trying a follower that is gone until their table of slots has aged.
		if _, unreachable := liana.Process(ctx, request).(net.Error); unreachable {
			liana.ReloadState(ctx)
		}
		return request.Slice()
	}
	write := func(command ...any) any {
		once := make([]byte, 16)
		must(rand.Read(once))
		reply := must(send(append(command, "ONCE", once)...))
		token = reply[2].(string)
		return reply[0]
	}

	must(liana.Do(ctx, "LINK.DEFINE", "likes", "INVERSE", "liked_by").Result())
	post := write("OBJ.ADD", "post", "Hello")
	write("LINK.ADD", int64(9007199254740993), "likes", post)
	links := must(send("LINK.RANGE", post, "liked_by", 0, 10))[2].([]any)
	fmt.Println("liked by", links[0].([]any)[0])

	for ids := bufio.NewScanner(os.Stdin); ids.Scan(); {
		switch found, err := send("OBJ.GET", ids.Text()); err {
		case nil:
			fmt.Println(found[2])
		case redis.Nil:
			fmt.Println("nil")
		default:
			fmt.Println("error:", err)
		}
	}
}

// trust gives nil, which means no TLS, if there is no authority.
func trust(authority string) *tls.Config {
	if authority == "" {
		return nil
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(authority)))
	return &tls.Config{RootCAs: roots}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
