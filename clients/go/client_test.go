package liana

// The cases that every client shares are in clients/cases. These are about contexts and goroutines.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

var background = context.Background()

// connect uses the proxy that scripts/test/clients.sh starts, in front of three regions.
func connect(t *testing.T) *Client {
	client := NewClient(&redis.Options{Addr: os.Getenv("LIANA_PROXY_ADDR")})
	t.Cleanup(func() { client.Close() })
	return client
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestACancelledBlockGivesItsKeyAndDoesNotOverwriteItsSessionsNextWrite(t *testing.T) {
	session := connect(t).Session("")
	far, near := must(NewID().Home("frankfurt").Do(background, session)).ID, must(NewID().Do(background, session)).ID
	ctx, cancel := context.WithCancel(background)
	time.AfterFunc(30*time.Millisecond, cancel)
	err := session.Commit(ctx, PutObject(far, "post", nil), PutObject(near, "post", []byte("first")))
	var failure *Error
	if !errors.Is(err, context.Canceled) || !errors.As(err, &failure) || errors.Is(err, ErrUnknown) == (failure.Once == "") {
		t.Fatalf("got %#v", err)
	}
	must(PutObject(near, "post", []byte("second")).Do(background, session))
	time.Sleep(time.Second)
	post := Obj(near)
	if err := session.ReadWith(background, ReadOptions{Fresh: true}, post); err != nil || string(post.Value.Data) != "second" {
		t.Fatalf("got %v, %v", post.Value, err)
	}
}

func TestGoroutinesShareASessionWhoseTokenShowsTheirWritesAbroad(t *testing.T) {
	client := connect(t)
	session, posts := client.Session(""), make([]AnyQuery, 8)
	var writers sync.WaitGroup
	for at := range posts {
		writers.Add(1)
		go func(at int) {
			defer writers.Done()
			posts[at] = Obj(must(AddObject("post", nil).Home("frankfurt").Do(background, session)).ID)
		}(at)
	}
	writers.Wait()
	if err := client.Session(session.Token()).Read(background, posts...); err != nil {
		t.Fatal(err)
	}
	for _, post := range posts {
		if post.(*Query[*Object]).Value == nil {
			t.Error("a post is missing")
		}
	}
}

// stalling takes no replies after a write until it is released, as if the write's shard had stalled.
type stalling struct {
	net.Conn
	hasSentWrite atomic.Bool
	onWrite      func()
	released     <-chan struct{}
}

func (c *stalling) Write(command []byte) (int, error) {
	if bytes.Contains(command, []byte("ONCE")) {
		c.hasSentWrite.Store(true)
		c.onWrite()
	}
	return c.Conn.Write(command)
}

func (c *stalling) Read(reply []byte) (int, error) {
	if c.hasSentWrite.Load() {
		<-c.released
	}
	return c.Conn.Read(reply)
}

func TestACallerThatHasLeftKeepsNoOtherWaitingForItsConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(background)
	released := make(chan struct{})
	client := NewClient(&redis.Options{Addr: os.Getenv("LIANA_PROXY_ADDR"), PoolSize: 1,
		Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
			conn, err := net.Dial(network, address)
			return &stalling{Conn: conn, onWrite: cancel, released: released}, err
		}})
	defer client.Close()
	defer close(released)
	if _, err := NewID().Do(ctx, client.Session("")); !errors.Is(err, ErrUnknown) {
		t.Fatalf("the write gave %v", err)
	}
	if _, err := Obj(1).Do(background, client.Session("")); err != nil {
		t.Fatalf("the read gave %v", err)
	}
}

func TestAWriteThatReachedNoServerIsKnownToHaveFailed(t *testing.T) {
	client := NewClient(&redis.Options{Addr: "127.0.0.1:1"}).WithRetryFor(100 * time.Millisecond)
	if _, err := DeleteObject(1).Do(background, client.Session("")); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestBadInputIsToldApart(t *testing.T) {
	client := connect(t)
	if _, err := Obj(1).Do(background, client.Session("garbled")); !errors.Is(err, ErrInvalidToken) {
		t.Errorf("a garbled token gave %v", err)
	}
	session := client.Session("")
	_, tooLong := PutObject(1, "post", make([]byte, 17<<20)).Do(background, session)
	_, wrongOption := DeleteObject(1).Keep(1).Do(background, session)
	twoKeys := session.Commit(background, DeleteObject(1).Once("one"), DeleteObject(2).Once("two"))
	for _, err := range []error{tooLong, wrongOption, twoKeys} {
		if !errors.Is(err, ErrInvalid) || errors.Is(err, ErrInvalidToken) {
			t.Errorf("got %v", err)
		}
	}
}

func TestKeysHaveTheIdsThatOtherClientsGive(t *testing.T) {
	var rows [][3]string
	if err := json.Unmarshal(must(os.ReadFile("../key-ids.json")), &rows); err != nil {
		t.Fatal(err)
	}
	for _, row := range rows {
		if id := fmt.Sprint(KeyID(row[0], row[1])); id != row[2] {
			t.Errorf("%v gave %s", row, id)
		}
	}
}

// A recorder notes each piece that is sent, and each answer.
type recorder struct {
	net.Conn
	sent *[]string
}

func (r recorder) Write(piece []byte) (int, error) {
	*r.sent = append(*r.sent, string(piece))
	return r.Conn.Write(piece)
}

func (r recorder) Read(piece []byte) (int, error) {
	defer func() { *r.sent = append(*r.sent, "answered") }()
	return r.Conn.Read(piece)
}

func TestAWriteWaitsForTheReplyToALease(t *testing.T) {
	var sent []string
	client := NewClient(&redis.Options{
		Addr: os.Getenv("LIANA_PROXY_ADDR"),
		Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
			connection, err := net.Dial(network, address)
			return recorder{connection, &sent}, err
		},
	})
	defer client.Close()
	session := client.Session("")
	id := must(NewID().Do(background, session)).ID
	sent = nil
	must(PutObject(id, "post", nil).Do(background, session))
	if len(sent) < 3 || sent[0] != "*2\r\n$6\r\nCLIENT\r\n$5\r\nLEASE\r\n" || sent[1] != "answered" {
		t.Fatalf("got %q", sent)
	}
}
