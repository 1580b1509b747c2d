// Package liana is a typed client for Liana, a social graph served from caches in several regions.
//
// It adds sessions, safe retries, blocks and typed replies to go-redis. It talks to one address, which should be
// a `liana proxy`, since that routes, hedges and fails over.
package liana

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// A follower answers within five seconds, whatever has failed behind it.
	answerWithin    = 6 * time.Second
	connectWithin   = 2 * time.Second
	defaultRetryFor = 10 * time.Second
	// A ONCE key lasts five minutes, so the last attempt must start long before that time is up.
	maxRetryFor = 4 * time.Minute
	// This is go-redis's default.
	connectionsPerCore = 10
	// Beyond PoolSize, this many connections may wait for answers whose callers have left.
	maxLeftConnections = 1000
)

// Client is safe for concurrent use. Make one for the process.
type Client struct {
	redis *redis.Client
	// Writes have connections of their own, since a lease would end one at a later write through Redis().
	writes   *redis.Client
	retryFor time.Duration
	// It holds a value for each attempt that a caller awaits, up to PoolSize.
	awaited chan struct{}
	// When a server of an earlier release last refused the option TIMEOUT.
	timeoutRefusedAt *atomic.Pointer[time.Time]
}

// NewClient takes go-redis's options, such as Addr, Username, Password, TLSConfig and PoolSize. It connects at
// the first call, and has one pool for reads and one for writes. It turns off go-redis's own retries, which
// would hide whether a write was sent.
func NewClient(options *redis.Options) *Client {
	own := *options
	own.MaxRetries, own.Protocol, own.DisableIdentity = -1, 2, true
	// A caller that leaves must not close a connection, or its write could overtake its session's next.
	own.ContextTimeoutEnabled = false
	if own.ReadTimeout == 0 {
		own.ReadTimeout = answerWithin
	}
	if own.DialTimeout == 0 {
		own.DialTimeout = connectWithin
	}
	if own.PoolSize == 0 {
		own.PoolSize = connectionsPerCore * runtime.GOMAXPROCS(0)
	}
	if own.MaxIdleConns == 0 {
		own.MaxIdleConns = own.PoolSize
	}
	awaited := make(chan struct{}, own.PoolSize)
	// If those counted, a few calls to a stalled shard would take every connection for seconds.
	own.PoolSize += maxLeftConnections
	if own.MaxActiveConns > 0 && own.PoolSize > own.MaxActiveConns {
		own.PoolSize = own.MaxActiveConns
	}
	guardConnections(&own)
	forWrites := own
	return &Client{redis: redis.NewClient(&own), writes: redis.NewClient(&forWrites), retryFor: defaultRetryFor, awaited: awaited, timeoutRefusedAt: new(atomic.Pointer[time.Time])}
}

// WithRetryFor gives a client with the same connections, whose calls start no new attempt after this long. The
// default is ten seconds, which outlasts a failover, and the most is four minutes.
func (c *Client) WithRetryFor(limit time.Duration) *Client {
	if limit > maxRetryFor {
		limit = maxRetryFor
	}
	other := *c
	other.retryFor = limit
	return &other
}

// Redis gives the client underneath, for the commands that this package lacks, such as the change feed's.
func (c *Client) Redis() *redis.Client { return c.redis }

// Close closes the connections. Calls that are under way may fail.
func (c *Client) Close() error {
	err := c.redis.Close()
	if other := c.writes.Close(); err == nil {
		err = other
	}
	return err
}

// DefineLink makes a link type usable in every region. An empty inverse means none. To repeat a definition is
// harmless.
func (c *Client) DefineLink(ctx context.Context, linkType, inverse string) error {
	words := []any{"LINK.DEFINE", linkType}
	if inverse != "" {
		words = append(words, "INVERSE", inverse)
	}
	_, err := c.call(ctx, request{commands: [][]any{words}, isWrite: true})
	return err
}

// LinkTypes gives every link type, with its inverse or an empty string.
func (c *Client) LinkTypes(ctx context.Context) (map[string]string, error) {
	reply, err := c.call(ctx, request{commands: [][]any{{"LINK.TYPES"}}})
	if err != nil {
		return nil, err
	}
	var d decoder
	types := map[string]string{}
	for _, row := range d.list(reply, 0) {
		pair := d.list(row, 2)
		types[d.text(pair[0])], _ = pair[1].(string)
	}
	return types, d.err
}

// KeyID gives the id that `liana import` and `liana follow` give to a key in the id space with this name. The key
// counts exactly as it is, so a UUID must be in lower case, with hyphens.
func KeyID(space, key string) int64 {
	digest := sha256.Sum256([]byte(space + ":" + key))
	return int64(1<<62 | binary.BigEndian.Uint64(digest[:])>>2)
}
