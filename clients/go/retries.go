package liana

import (
	"context"
	"errors"
	"math/rand"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	firstPause   = 20 * time.Millisecond
	longestPause = time.Second
	// A user is waiting for a read, and a region that has refused it three times will probably refuse it again.
	readRefusals = 3
	// A ONCE key lasts five minutes, so no retry begins later than this, even after a freeze of the process.
	lastRetry = 270 * time.Second
	// A follower gives every command up by then.
	longestTimeout = 5 * time.Second
	// After a refusal of the option TIMEOUT, it is left out for this long.
	leaveTimeoutOutFor = time.Minute
	// A follower hangs up on a longer command.
	maxCommandBytes = 16 << 20
	wordOverhead    = 32
	// A plan's reply has steps, which may have pairs of an id and an error.
	deepestError = 3
)

// A request is one command, or those of a block from MULTI to EXEC. It is safe to repeat.
type request struct {
	commands [][]any
	isWrite  bool
	// Whether the command, or else the first write of the block, takes the option TIMEOUT.
	takesTimeout bool
	once         string
	began        time.Time
	// A read that names a priority is not retried when it is shed, since that would only add to the load.
	failsIfShed bool
	// If the caller leaves an attempt, this is told of the channel that closes when the attempt has ended.
	onLeft func(ended <-chan struct{})
}

// A sender is a pool, or one of its connections.
type sender interface {
	Do(ctx context.Context, words ...any) *redis.Cmd
	Pipeline() redis.Pipeliner
}

// An outcome is that of one attempt.
type outcome struct {
	reply          any
	err            *Error
	isRefusal      bool
	mayHaveApplied bool
}

// call retries a request, with backoff, until it has an answer or an error that another attempt would not cure.
func (c *Client) call(ctx context.Context, r request) (any, error) {
	if r.size() > maxCommandBytes {
		return nil, &Error{Code: ErrInvalid, Message: "the command is over 16 MiB"}
	}
	r.began = time.Now()
	pause, refusals, isUnknown := firstPause, 0, false
	for {
		last := c.attemptWithin(ctx, r)
		if last.err == nil {
			return last.reply, nil
		}
		isUnknown = isUnknown || (r.isWrite && last.mayHaveApplied)
		if last.isRefusal && !r.isWrite {
			refusals++
		}
		wait := pause/2 + time.Duration(rand.Int63n(int64(pause/2)))
		if pause *= 2; pause > longestPause {
			pause = longestPause
		}
		mayRetry := r.mayRetry(last.err.Code) && refusals < readRefusals && time.Since(r.began)+wait <= c.retryFor
		if mayRetry {
			sleep(ctx, wait)
		}
		if mayRetry && !r.isTooLate() {
			continue
		}
		if !isUnknown {
			return nil, last.err
		}
		// An error speaks of its own attempt alone, and an earlier attempt may yet take effect.
		message := "the write may or may not take effect; last: " + last.err.Message
		return nil, &Error{Code: ErrUnknown, Message: message, Once: r.once, cause: last.err.cause}
	}
}

// attemptWithin returns when the context ends. go-redis would notice only a deadline, by closing the connection.
func (c *Client) attemptWithin(ctx context.Context, r request) outcome {
	if err := c.awaitConnection(ctx); err != nil {
		return outcome{err: err}
	}
	defer func() { <-c.awaited }()
	if ctx.Done() == nil {
		return c.attempt(ctx, r)
	}
	if ctx.Err() != nil {
		return outcome{err: cutShort(ctx)}
	}
	var result outcome
	ended := make(chan struct{})
	go func() {
		result = c.attempt(ctx, r)
		close(ended)
	}()
	select {
	case <-ended:
		return result
	case <-ctx.Done():
		if r.onLeft != nil {
			r.onLeft(ended)
		}
		return outcome{err: cutShort(ctx), mayHaveApplied: true}
	}
}

func (c *Client) awaitConnection(ctx context.Context) *Error {
	select {
	case c.awaited <- struct{}{}:
		return nil
	default:
	}
	timer := time.NewTimer(c.redis.Options().PoolTimeout)
	defer timer.Stop()
	select {
	case c.awaited <- struct{}{}:
		return nil
	case <-ctx.Done():
		return cutShort(ctx)
	case <-timer.C:
		return &Error{Code: ErrUnavailable, Message: redis.ErrPoolTimeout.Error(), cause: redis.ErrPoolTimeout}
	}
}

func (c *Client) attempt(ctx context.Context, r request) outcome {
	var via sender = c.redis
	if r.isWrite {
		connection := c.writes.Conn()
		defer connection.Close()
		if err := lease(ctx, connection, r); err != nil {
			return failure(err, false)
		}
		via = connection
	}
	reply, err := c.sendWithTimeout(ctx, via, r)
	if err == nil {
		err = errorIn(reply, deepestError)
	}
	if err == nil {
		return outcome{reply: reply}
	}
	return failure(err, true)
}

// lease makes the server refuse the connection's next write if anything on the way holds that for long, since its
// ONCE key may then have expired. Only what is sent after the reply is sure to be newer than the lease.
func lease(ctx context.Context, connection *redis.Conn, r request) error {
	if err := connection.Do(ctx, "CLIENT", "LEASE").Err(); err != nil {
		return err
	}
	if r.isTooLate() {
		return errors.New("this process has been frozen for too long to send the write")
	}
	return nil
}

func failure(err error, mayBeSent bool) outcome {
	if refusal := refusalIn(err); refusal != nil {
		return outcome{err: refusal, isRefusal: true, mayHaveApplied: refusal.Code == ErrUnknown}
	}
	if errors.Is(err, redis.ErrClosed) {
		return outcome{err: &Error{Code: ErrInvalid, Message: "the client is closed", cause: err}}
	}
	return outcome{err: &Error{Code: ErrUnavailable, Message: err.Error(), cause: err}, mayHaveApplied: mayBeSent}
}

// errorIn finds the error of a single item, which READ and PLAN put among the other items' answers.
func errorIn(reply any, depth int) error {
	items, isList := reply.([]any)
	if !isList || depth == 0 {
		err, _ := reply.(error)
		return err
	}
	for _, item := range items {
		if err := errorIn(item, depth-1); err != nil {
			return err
		}
	}
	return nil
}

// sendWithTimeout passes the context's deadline on, so that the server drops what nobody awaits.
func (c *Client) sendWithTimeout(ctx context.Context, via sender, r request) (any, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || !r.takesTimeout {
		return send(ctx, via, r.commands)
	}
	left, refusedAt := time.Until(deadline), c.timeoutRefusedAt.Load()
	if left > longestTimeout || (refusedAt != nil && time.Since(*refusedAt) < leaveTimeoutOutFor) {
		return send(ctx, via, r.commands)
	}
	if left < 0 {
		left = 0
	}
	timed, at := append([][]any(nil), r.commands...), 0
	if len(timed) > 1 {
		at = 1
	}
	timed[at] = append(timed[at][:len(timed[at]):len(timed[at])], "TIMEOUT", left.Milliseconds()+1)
	reply, err := send(ctx, via, timed)
	if refusal := refusalIn(err); refusal == nil || refusal.Code != ErrInvalid || !strings.Contains(refusal.Message, "'TIMEOUT'") {
		return reply, err
	}
	now := time.Now()
	c.timeoutRefusedAt.Store(&now)
	return send(ctx, via, r.commands)
}

func send(ctx context.Context, via sender, commands [][]any) (any, error) {
	if len(commands) == 1 {
		return via.Do(ctx, commands[0]...).Result()
	}
	pipeline := via.Pipeline()
	var last *redis.Cmd
	for _, words := range commands {
		last = pipeline.Do(ctx, words...)
	}
	// This is the first error, and that of a block's bad command says more than the EXECABORT that follows it.
	_, err := pipeline.Exec(ctx)
	return last.Val(), err
}

func (r request) mayRetry(code Code) bool {
	return code == ErrUnavailable || code == ErrUnknown || (code == ErrOverloaded && !r.failsIfShed)
}

func (r request) isTooLate() bool {
	// Round(0) selects the wall clock, which goes on while the machine is suspended.
	return time.Since(r.began) >= lastRetry || time.Since(r.began.Round(0)) >= lastRetry
}

func (r request) size() (bytes int) {
	for _, words := range r.commands {
		for _, word := range words {
			text, _ := word.(string)
			bytes += wordOverhead + len(text)
		}
	}
	return bytes
}

func cutShort(ctx context.Context) *Error {
	return &Error{Code: ErrCutShort, Message: ctx.Err().Error(), cause: ctx.Err()}
}

func sleep(ctx context.Context, wait time.Duration) {
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}
