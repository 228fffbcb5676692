//go:build race

package catalog

// A seed runs one task at a time, so the race detector would only make it slow.
func init() { *seeds = 50 }
