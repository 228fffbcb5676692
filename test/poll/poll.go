// Package poll is how tests wait for something that they can only ask about.
package poll

import (
	"testing"
	"time"
)

// Wait is how long and how often to ask.
type Wait struct{ Limit, Every time.Duration }

// Holds reports whether a condition came to hold in time.
func (w Wait) Holds(condition func() bool) bool {
	for deadline := time.Now().Add(w.Limit); !condition(); time.Sleep(w.Every) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// Until ends the test unless a condition comes to hold in time.
func (w Wait) Until(t testing.TB, what string, condition func() bool) {
	t.Helper()
	if !w.Holds(condition) {
		t.Fatal("never happened: " + what)
	}
}
