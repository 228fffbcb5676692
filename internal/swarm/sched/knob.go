package sched

import (
	"os"
	"strings"
)

var knobs = os.Getenv("K")

func knob(c string) bool { return strings.Contains(knobs, c) }
