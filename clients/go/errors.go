package liana

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"
)

// Code is the kind of an [Error]. Test for one with errors.Is.
type Code string

func (c Code) Error() string { return string(c) }

// After any error but ErrUnknown and ErrProtocol, a write has not taken effect, and never will.
const (
	// ErrInvalid says that the input is wrong.
	ErrInvalid Code = "ERR"
	// ErrInvalidToken says that the session's token is garbled, or is another cluster's. Drop the cookie. Such an
	// error is an ErrInvalid too.
	ErrInvalidToken Code = "BADTOKEN"
	// ErrConflict says that a version or a check did not match.
	ErrConflict Code = "CONFLICT"
	// ErrUnavailable says that the nodes which the call needs cannot be reached.
	ErrUnavailable Code = "UNAVAILABLE"
	// ErrCutShort says that the context has ended. errors.Is finds the context's own error too.
	ErrCutShort Code = "CUTSHORT"
	// ErrOverloaded says that the cluster is shedding load.
	ErrOverloaded Code = "OVERLOADED"
	// ErrUnknown says that the write may take effect or not. To find out safely, repeat it with [Error.Once], in
	// the same region, within five minutes of the first try.
	ErrUnknown Code = "UNKNOWN"
	// ErrNoAuth says that the cluster wants a password.
	ErrNoAuth Code = "NOAUTH"
	// ErrWrongPassword says that the user or the password is wrong.
	ErrWrongPassword Code = "WRONGPASS"
	// ErrNoPermission says that this user may not run the command.
	ErrNoPermission Code = "NOPERM"
	// ErrProtocol says that the server does not answer as Liana does.
	ErrProtocol Code = "PROTOCOL"
)

// Error is the type of every error that this package returns.
type Error struct {
	Code    Code
	Message string
	// Once is the write's key, if the code is ErrUnknown.
	Once  string
	cause error
}

func (e *Error) Error() string { return fmt.Sprintf("liana: %s %s", e.Code, e.Message) }

// Unwrap gives the error of the context or the connection. It never gives a refusal that came after an unknown
// outcome, since that speaks of one attempt alone.
func (e *Error) Unwrap() error { return e.cause }

// Is lets errors.Is match a [Code].
func (e *Error) Is(target error) bool {
	return target == e.Code || (target == ErrInvalid && e.Code == ErrInvalidToken)
}

// refusalIn gives the server's error, or nil if the error is not a reply.
func refusalIn(err error) *Error {
	var reply redis.Error
	if !errors.As(err, &reply) {
		return nil
	}
	word, message, _ := strings.Cut(reply.Error(), " ")
	switch code := Code(word); code {
	case ErrInvalid, "EXECABORT":
		// A bad token has no code of its own, but it comes from a cookie, so an app must tell it from a bug.
		if strings.Contains(message, "the session token") || strings.Contains(message, "joined session tokens") {
			return &Error{Code: ErrInvalidToken, Message: message}
		}
		return &Error{Code: ErrInvalid, Message: message}
	case ErrUnavailable:
		if strings.HasPrefix(message, "the command's timeout passed") {
			return &Error{Code: ErrCutShort, Message: message, cause: context.DeadlineExceeded}
		}
		return &Error{Code: code, Message: message}
	case ErrConflict, ErrOverloaded, ErrUnknown, ErrNoAuth, ErrWrongPassword, ErrNoPermission:
		return &Error{Code: code, Message: message}
	}
	return &Error{Code: ErrProtocol, Message: reply.Error()}
}
