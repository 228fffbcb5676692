package goruntime

import (
	"os"
	"strconv"
)

// Trial returns the number in the variable SB_NAME, or else usual. It switches between the designs of journal/dense-hosts.md.
func Trial(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("SB_" + name)); err == nil {
		return n
	}
	return usual
}

var workerEighths = Trial("WORKERS", 4)
