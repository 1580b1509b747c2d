package main

import (
	"context"
	"os"
	"strings"
	"testing"
)

// scripts/test/clients.sh starts the cluster.
func TestAPostIsReadBackWithItsLikes(t *testing.T) {
	var out strings.Builder
	if err := run(context.Background(), os.Getenv("LIANA_ADDR"), &out); err != nil {
		t.Fatal(err)
	}
	want := "\"Hello from Go\" has 2 likes\nliked by user 2\nliked by user 1\n"
	if out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
