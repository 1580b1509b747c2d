// Liana from Go, with the stock go-redis client and nothing else:
//
//	go run . -address 127.0.0.1:7379
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

const ada, bo = 1, 2

// A session carries one user's token, so that they see their own writes. Keep the token in a cookie.
type session struct {
	liana *redis.Client
	token string
}

func (s *session) write(ctx context.Context, command ...any) (result int64, err error) {
	// go-redis sends a command again if its connection breaks. A ONCE key makes that safe.
	key := make([]byte, 16)
	if _, err := rand.Read(key); err != nil {
		return 0, err
	}
	reply, err := s.liana.Do(ctx, append(command, "SESSION", s.token, "ONCE", key)...).Slice()
	if err != nil {
		return 0, err
	}
	s.token = reply[2].(string) // The reply is [result, version, token].
	return reply[0].(int64), nil
}

// read answers all the items in one round trip.
func (s *session) read(ctx context.Context, items ...[]any) ([]any, error) {
	command := []any{"READ"}
	for _, item := range items {
		command = append(command, item...)
	}
	replies, err := s.liana.Do(ctx, append(command, "SESSION", s.token)...).Slice()
	for _, reply := range replies {
		if failure, failed := reply.(error); failed {
			return nil, failure
		}
	}
	return replies, err
}

func run(ctx context.Context, address string, out io.Writer) error {
	// A follower may take five seconds to say that it cannot answer.
	liana := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: 6 * time.Second})
	defer liana.Close()
	if err := liana.Do(ctx, "LINK.DEFINE", "likes", "INVERSE", "liked_by").Err(); err != nil {
		return err
	}

	s := session{liana: liana}
	post, err := s.write(ctx, "OBJ.ADD", "post", "Hello from Go")
	if err != nil {
		return err
	}
	for _, user := range []int64{ada, bo} {
		if _, err := s.write(ctx, "LINK.ADD", user, "likes", post); err != nil {
			return err
		}
	}

	replies, err := s.read(ctx, []any{"OBJ", post}, []any{"RANGE", post, "liked_by", 0, 10})
	if err != nil {
		return err
	}
	object, likes := replies[0].([]any), replies[1].([]any) // [version, type, data] and [version, count, links]
	fmt.Fprintf(out, "%q has %d likes\n", object[2], likes[1])
	for _, link := range likes[2].([]any) {
		fmt.Fprintln(out, "liked by user", link.([]any)[0]) // [id2, time, data]
	}
	return nil
}

func main() {
	address := flag.String("address", "127.0.0.1:7379", "any follower")
	flag.Parse()
	if err := run(context.Background(), *address, os.Stdout); err != nil {
		log.Fatal(err)
	}
}
