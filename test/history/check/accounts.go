package check

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// Account is what a job went through before it failed, and what the farm then said of it.
type Account struct {
	VM string
	// These are measured from outside, and err on the safe side.
	Unanswered time.Duration // a running node had a read for at least so long, and never answered it
	Paused     time.Duration // its node was stopped for at least so long
	LateReads  int64         // at most so many of its reads took over the deadline
	Lasted     time.Duration // the job took at most so long

	// Words has what each view printed about the VM, by the view's name.
	Words map[string]string
	// These are the farm's last figures for it.
	SlowReads         int64
	ReadMax, WaitNode time.Duration
	Divided           time.Duration // what is put down to the origins, or to stops of its node
	Listed            bool          // among the VMs in trouble
}

// measuredWithin is how closely a node promises to measure a pause.
const measuredWithin = 500 * time.Millisecond

var seconds = regexp.MustCompile(`for ([0-9.]+) s`)

func longestIn(words string) (longest time.Duration) {
	for _, match := range seconds.FindAllStringSubmatch(words, -1) {
		length, _ := time.ParseDuration(match[1] + "s") // what is no number counts for nothing
		longest = max(longest, length)
	}
	return longest
}

// account checks that a wait beyond the deadline is reported as what it was, and that no figure is invented.
func (c *checker) account(a *Account) {
	wrong := func(format string, args ...any) { c.violate(TimelyReads, a.VM+": "+format, args...) }
	if a.SlowReads > a.LateReads || max(a.ReadMax, a.WaitNode) > a.Lasted+measuredWithin {
		wrong("%d reads were late in %v, and the farm has %d, with a read of %v and a pause of %v", a.LateReads, a.Lasted, a.SlowReads, a.ReadMax, a.WaitNode)
	}
	var signs []string
	switch {
	case a.Paused > 0:
		c.Judged["jobs that failed after a pause of their node"]++
		signs = []string{"paused", "did not run"}
		if a.WaitNode < a.Paused-measuredWithin {
			wrong("its node was paused for %v, and the farm has %v", a.Paused, a.WaitNode)
		}
	case a.Unanswered > 0:
		c.Judged["jobs that failed after an unanswered read"]++
		signs = []string{"never answered", "read waited", "read had waited"}
		if a.Divided < a.Unanswered-measuredWithin {
			wrong("a read waited for %v, and only %v is put down to the origins", a.Unanswered, a.Divided)
		}
		if a.SlowReads == 0 || a.ReadMax < a.Unanswered {
			wrong("a read waited for %v, and the farm has %d late ones, of up to %v", a.Unanswered, a.SlowReads, a.ReadMax)
		}
	default:
		return
	}
	if waited := max(a.Unanswered, a.Paused-measuredWithin); longestIn(a.Words["run"]) < waited-time.Second/10 { // it is rounded
		wrong("it waited for %v, and run says: %s", waited, a.Words["run"])
	}
	if !a.Listed {
		wrong("it is not listed as in trouble, so its job gets the blame")
	}
	for view, words := range a.Words {
		if !slices.ContainsFunc(signs, func(sign string) bool { return strings.Contains(words, sign) }) {
			wrong("%s does not say what it waited for: %s", view, words)
		}
	}
}
