package liana

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"sync/atomic"
	"time"
)

// The most queries that one READ takes.
const maxQueries = 1000

// Session is one user's view of the graph, in which they always see their own writes. It is safe for concurrent
// use, and sends its writes one at a time.
type Session struct {
	client *Client
	token  atomic.Pointer[string]
	// It holds a value while a write is under way.
	turn chan struct{}
}

// Session gives the session that the token came from, or a new one if that is empty. It costs no round trip.
func (c *Client) Session(token string) *Session {
	session := &Session{client: c, turn: make(chan struct{}, 1)}
	session.token.Store(&token)
	return session
}

// Token covers the session's writes so far. It needs no escaping in a cookie.
func (s *Session) Token() string { return *s.token.Load() }

// ReadOptions are those of [Session.ReadWith].
type ReadOptions struct {
	// Fresh sees every write acknowledged to anyone so far. This may cross regions.
	Fresh bool
	// Atomic sees each transaction whole or not at all.
	Atomic bool
	// MaxAge, if it is positive, sees every write acknowledged to anyone longer ago than this.
	MaxAge time.Duration
	// Priority is from 0 to 99. Under overload the lowest are refused first, so give all of a page's reads the same.
	Priority *int
}

// Read answers up to 1,000 queries in one round trip, and sets the Value of each. Those about one list see one
// version of it.
func (s *Session) Read(ctx context.Context, queries ...AnyQuery) error {
	return s.ReadWith(ctx, ReadOptions{}, queries...)
}

// ReadWith is [Session.Read] with options.
func (s *Session) ReadWith(ctx context.Context, options ReadOptions, queries ...AnyQuery) error {
	if len(queries) == 0 {
		return nil
	}
	if len(queries) > maxQueries {
		return &Error{Code: ErrInvalid, Message: "a read takes at most 1,000 queries"}
	}
	words := []any{"READ"}
	for _, query := range queries {
		words = append(words, query.item()...)
	}
	reply, err := s.read(ctx, words, options)
	if err != nil {
		return err
	}
	var d decoder
	replies := d.list(reply, len(queries))
	for at, query := range queries {
		query.setAnswer(&d, replies[at])
	}
	return d.err
}

// read adds the options to a READ or a PLAN, and sends it.
func (s *Session) read(ctx context.Context, words []any, options ReadOptions) (any, error) {
	words = append(words, "SESSION", s.Token())
	if options.Fresh {
		words = append(words, "FRESH")
	}
	if options.Atomic {
		words = append(words, "ATOMIC")
	}
	if options.MaxAge > 0 {
		words = append(words, "MAXAGE", options.MaxAge.Milliseconds())
	}
	if options.Priority != nil {
		words = append(words, "PRIORITY", *options.Priority)
	}
	return s.client.call(ctx, request{commands: [][]any{words}, takesTimeout: true, failsIfShed: options.Priority != nil})
}

// EachLink walks a whole list, newest first, a page at a time, until visit returns false. Each link that does not
// change meanwhile comes exactly once.
func (s *Session) EachLink(ctx context.Context, id1 int64, linkType string, visit func(Link) bool) error {
	const pageSize = 1000
	for query := Newest(id1, linkType, 0, pageSize); ; {
		page, err := query.Do(ctx, s)
		if err != nil {
			return err
		}
		for _, link := range page.Links {
			if !visit(link) {
				return nil
			}
		}
		if len(page.Links) < pageSize {
			return nil
		}
		query = After(id1, linkType, page.Links[pageSize-1], pageSize)
	}
}

// Transaction makes up to 1,000 writes, on any shards, take effect all together or not at all, isolated from all
// other writes, and sets the Value of each. A key that any of the writes has is the whole block's.
func (s *Session) Transaction(ctx context.Context, writes ...AnyWrite) error {
	if len(writes) == 0 {
		return nil
	}
	return s.Commit(ctx, append([]AnyWrite{isolating{writes[0]}}, writes[1:]...)...)
}

// isolating is a write with the option that isolates its block.
type isolating struct{ AnyWrite }

func (w isolating) command() ([]any, string) {
	words, once := w.AnyWrite.command()
	return append(words[:len(words):len(words)], "ISOLATED"), once
}

// Commit is faster than [Session.Transaction], but two that race may leave a mixture of their writes.
func (s *Session) Commit(ctx context.Context, writes ...AnyWrite) error {
	if len(writes) == 0 {
		return nil
	}
	return s.write(ctx, writes, true)
}

func (s *Session) write(ctx context.Context, writes []AnyWrite, isBlock bool) error {
	once, err := keyOf(writes)
	if err != nil {
		return err
	}
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return cutShort(ctx)
	}
	// What was sent cannot be called back, so it keeps the turn until it has been answered.
	var leftAttempt <-chan struct{}
	defer func() { s.endTurn(leftAttempt) }()
	reply, err := s.client.call(ctx, request{
		commands:     commandsOf(writes, s.Token(), once, isBlock),
		isWrite:      true,
		takesTimeout: true,
		once:         once,
		onLeft:       func(ended <-chan struct{}) { leftAttempt = ended },
	})
	if err != nil {
		return err
	}
	var d decoder
	replies := []any{reply}
	if isBlock {
		replies = d.list(reply, len(writes))
	}
	var token string
	for at, write := range writes {
		fields := d.list(replies[at], 3)
		write.setResult(d.number(fields[0]), d.number(fields[1]))
		token = d.text(fields[2])
	}
	if d.err == nil {
		s.token.Store(&token)
	}
	return d.err
}

func (s *Session) endTurn(after <-chan struct{}) {
	if after == nil {
		<-s.turn
		return
	}
	go func() {
		<-after
		<-s.turn
	}()
}

func keyOf(writes []AnyWrite) (string, error) {
	once := ""
	for _, write := range writes {
		if _, key := write.command(); key != "" {
			if once != "" && key != once {
				return "", &Error{Code: ErrInvalid, Message: "a block has one key for all of its writes"}
			}
			once = key
		}
	}
	if once != "" {
		return once, nil
	}
	var random [16]byte
	if _, err := rand.Read(random[:]); err != nil {
		return "", &Error{Code: ErrUnavailable, Message: err.Error(), cause: err}
	}
	return hex.EncodeToString(random[:]), nil
}

// commandsOf gives the token and the key to the first write. Every write names a session, even an empty one, or
// the pooled connection would become the session.
func commandsOf(writes []AnyWrite, token, once string, isBlock bool) [][]any {
	var commands [][]any
	options := []any{"SESSION", token, "ONCE", once}
	for _, write := range writes {
		words, _ := write.command()
		commands = append(commands, append(words[:len(words):len(words)], options...))
		options = []any{"SESSION", ""}
	}
	if isBlock {
		return append(append([][]any{{"MULTI"}}, commands...), []any{"EXEC"})
	}
	return commands
}
