package main

import (
	"context"
	"os"
	"testing"
)

// scripts/test/clients.sh starts the cluster and the proxy.
func TestAPostIsReadBackWithEveryConcurrentLike(t *testing.T) {
	got, err := run(context.Background(), os.Getenv("LIANA_PROXY_ADDR"))
	if want := `"Hello from Go" has 1 author and 50 likes`; err != nil || got != want {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}
