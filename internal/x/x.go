// Package x holds switches for experiments: X_NAME=NUMBER in a node's environment.
package x

import (
	"os"
	"strconv"
)

func number(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return n
	}
	return otherwise
}

var (
	Lazy   = number("LAZY", 0)    // decode only what guests will read soon
	Raw    = number("RAW", 0)     // 1: wait for requests in poll, unseen by Go's scheduler; 2: in recv
	Poll   = number("POLL", 0)    // wait for requests in Go's poller
	Splice = number("SPLICE", 0)  // lend pages to the socket; wrong once memory is reused
	Nice   = number("NICE", 0)    // of every thread but those that serve disks
	Procs  = number("MP", 0)      // GOMAXPROCS
	Linger = number("LINGER", 1)  // 0: write the cache at once
	Direct = number("DIRECT", 1)  // 0: never use O_DIRECT
	Lost   = number("LOST", 512)  // read-ahead's first window, in KiB
	MaxW   = number("MAXW", 2048) // its largest
	Back   = number("BACK", 4)    // the window over what is fetched behind
)
