// Package slow keeps `go test -short ./...` under two minutes on two cores.
package slow

import "testing"

// Test leaves a test out of a -short run. It is for those that take over about 3 s.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
