package liana

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

// guardConnections adds the checks that every new connection must pass before it carries a command.
func guardConnections(options *redis.Options) {
	dial, onConnect := options.Dialer, options.OnConnect
	if dial == nil {
		dial = redis.NewDialer(options)
	}
	options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if secure, isSecure := connection.(*tls.Conn); err == nil && isSecure {
			if err = checkCertificate(ctx, secure, options); err != nil {
				connection.Close()
			}
		}
		return connection, err
	}
	var region atomic.Pointer[string]
	options.OnConnect = func(ctx context.Context, connection *redis.Conn) error {
		// The caller's own hook comes first, since it may log in.
		if onConnect != nil {
			if err := onConnect(ctx, connection); err != nil {
				return err
			}
		}
		return checkRegion(ctx, connection, &region)
	}
}

// checkRegion holds a client to the region of its first connection. A ONCE key is good in one region only, so a
// write that was sent again in another could take effect twice.
func checkRegion(ctx context.Context, connection *redis.Conn, first *atomic.Pointer[string]) error {
	info, err := connection.Info(ctx, "region").Result()
	if err != nil {
		return err
	}
	_, rest, hasRegion := strings.Cut(info, "\nregion:")
	if !hasRegion {
		return errors.New("INFO has no region")
	}
	region, _, _ := strings.Cut(rest, "\r")
	first.CompareAndSwap(nil, &region)
	if wanted := *first.Load(); region != wanted {
		return fmt.Errorf("the follower is in the region '%s', not '%s'", region, wanted)
	}
	return nil
}

func checkCertificate(ctx context.Context, connection *tls.Conn, options *redis.Options) error {
	// A caller's own dialer may have left the handshake for later.
	if options.DialTimeout > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, options.DialTimeout)
		defer cancel()
	}
	if err := connection.HandshakeContext(ctx); err != nil {
		return err
	}
	for _, chain := range connection.ConnectionState().VerifiedChains {
		if hasRevoked(chain[len(chain)-1], chain[0]) {
			return errors.New("the follower's certificate is revoked")
		}
	}
	return nil
}

// hasRevoked looks among the authority's names, where `liana keys revoke` repeats its list. An x509.CertPool keeps
// nothing else of `ca.pem`.
func hasRevoked(authority, certificate *x509.Certificate) bool {
	wanted := fmt.Sprintf("%x.revoked.invalid", certificate.SerialNumber.Bytes())
	for _, name := range authority.DNSNames {
		if name == wanted {
			return true
		}
	}
	return false
}
