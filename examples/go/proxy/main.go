// Liana from Go, through `liana proxy`, with the stock go-redis client:
//
//	liana proxy --connect 127.0.0.1:7379 --port 6379 &
//	go run ./proxy -address 127.0.0.1:6379
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const author, fans = 1, 50

// A write's reply is [result, version, token].
func tokenOf(write *redis.Cmd) (string, error) {
	reply, err := write.Slice()
	if err != nil {
		return "", err
	}
	return reply[2].(string), nil
}

func run(ctx context.Context, address string) (string, error) {
	liana := redis.NewClient(&redis.Options{
		Addr:        address,
		Password:    os.Getenv("LIANA_PASSWORD"),
		ReadTimeout: 6 * time.Second, // An error may take five seconds.
		MaxRetries:  -1,              // The proxy retries safely. A retry from here could apply a write twice.
	})
	defer liana.Close()
	for kind, inverse := range map[string]string{"likes": "liked_by", "wrote": "written_by"} {
		if err := liana.Do(ctx, "LINK.DEFINE", kind, "INVERSE", inverse).Err(); err != nil {
			return "", err
		}
	}

	// A post and the link to it take effect together.
	id, err := liana.Do(ctx, "OBJ.NEWID").Slice()
	if err != nil {
		return "", err
	}
	post, block := id[0], liana.TxPipeline()
	block.Do(ctx, "OBJ.PUT", post, "post", "Hello from Go")
	link := block.Do(ctx, "LINK.ADD", author, "wrote", post)
	if _, err := block.Exec(ctx); err != nil {
		return "", err
	}

	tokens, failures := make([]string, 1+fans), make([]error, 1+fans)
	tokens[0], failures[0] = tokenOf(link)
	var requests sync.WaitGroup
	for fan := 1; fan <= fans; fan++ {
		requests.Add(1)
		go func(fan int) {
			defer requests.Done()
			tokens[fan], failures[fan] = tokenOf(liana.Do(ctx, "LINK.ADD", 1000+fan, "likes", post))
		}(fan)
	}
	requests.Wait()
	if err := errors.Join(failures...); err != nil {
		return "", err
	}

	// One READ may name ids of any followers. A pool has many connections, so it needs tokens to see the writes.
	replies, err := liana.Do(ctx, "READ", "OBJ", post, "COUNT", post, "liked_by", "LINK", author, "wrote", post,
		"SESSION", strings.Join(tokens, ".")).Slice()
	for _, reply := range replies {
		if failure, failed := reply.(error); failed {
			err = failure
		}
	}
	if err != nil {
		return "", err
	}
	text, likes, authors := replies[0].([]any)[2], replies[1].([]any)[1], replies[2].([]any)[2].([]any)
	return fmt.Sprintf("%q has %d author and %d likes", text, len(authors), likes), nil
}

func main() {
	address := flag.String("address", "127.0.0.1:6379", "the proxy")
	flag.Parse()
	summary, err := run(context.Background(), *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(summary)
}
