package liana

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// losing breaks once a write has been answered, and so loses the answer.
type losing struct {
	net.Conn
	hasSentWrite bool
	hasLost      *atomic.Bool
}

func (c *losing) Write(command []byte) (int, error) {
	c.hasSentWrite = bytes.Contains(command, []byte("ONCE"))
	return c.Conn.Write(command)
}

func (c *losing) Read(reply []byte) (int, error) {
	length, err := c.Conn.Read(reply)
	if c.hasSentWrite && c.hasLost.CompareAndSwap(false, true) {
		return 0, io.ErrUnexpectedEOF
	}
	return length, err
}

func followerIn(t *testing.T, region string) string {
	for _, node := range must(connect(t).Redis().Do(background, "TOPOLOGY").Slice()) {
		if fields := node.([]any); fields[1] == "follower" && fields[2] == region {
			return fields[3].(string)
		}
	}
	panic("there is no follower in " + region)
}

func TestAWriteIsRetriedOnlyInItsRegion(t *testing.T) {
	for region, wanted := range map[string]error{"virginia": nil, "oregon": ErrUnknown} {
		addresses := map[bool]string{false: os.Getenv("LIANA_PROXY_ADDR"), true: followerIn(t, region)}
		var hasLost atomic.Bool
		client := NewClient(&redis.Options{Dialer: func(_ context.Context, network, _ string) (net.Conn, error) {
			connection, err := net.Dial(network, addresses[hasLost.Load()])
			return &losing{Conn: connection, hasLost: &hasLost}, err
		}})
		defer client.Close()
		_, err := AddObject("post", nil).Do(background, client.WithRetryFor(3*time.Second).Session(""))
		if !hasLost.Load() || !errors.Is(err, wanted) {
			t.Errorf("a retry in %s gave %v", region, err)
		}
	}
}

func TestARevokedFollowerGetsNoPassword(t *testing.T) {
	folder := t.TempDir()
	run := func(words ...string) {
		command := exec.Command(os.Getenv("LIANA_BIN"), words...)
		command.Dir = folder
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", words, output)
		}
	}
	run("init", "--cluster", "c.toml", "--survive", "nothing", "--leader", "a=127.0.0.1:7000",
		"--follower", "a=127.0.0.1:7010", "--follower", "a=127.0.0.1:7020")
	// It tells whether a server with that node's key is sent the password.
	getsPassword := func(node string) bool {
		file := filepath.Join(folder, "c.keys", node+".node")
		config := &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(file, file))}}
		listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
		defer listener.Close()
		received := make(chan string, 1)
		go func() {
			connection, buffer := must(listener.Accept()), make([]byte, 1000)
			defer connection.Close()
			length, _ := connection.Read(buffer)
			received <- string(buffer[:length])
		}()
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(folder, "c.keys", "ca.pem"))))
		client := NewClient(&redis.Options{Addr: listener.Addr().String(), Password: "secret", TLSConfig: &tls.Config{RootCAs: roots}})
		defer client.Close()
		_, _ = client.WithRetryFor(0).LinkTypes(background)
		return strings.Contains(<-received, "secret")
	}
	if !getsPassword("a-follower-1") {
		t.Fatal("a follower is refused before any revocation")
	}
	run("keys", "revoke", "a-follower-1", "--keys", "c.keys")
	if revoked, other := getsPassword("a-follower-1"), getsPassword("a-follower-2"); revoked || !other {
		t.Fatalf("the revoked follower got the password: %v; the other one: %v", revoked, other)
	}
}

func TestAListOfOver16MiBIsNotSent(t *testing.T) {
	client := NewClient(&redis.Options{Dialer: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("it has tried to connect")
	}})
	defer client.Close()
	write := ReplaceLinks(1, "saved", []Link{{Data: make([]byte, 17<<20)}})
	if _, err := write.Do(background, client.WithRetryFor(0).Session("")); !errors.Is(err, ErrInvalid) {
		t.Fatalf("got %v", err)
	}
}
