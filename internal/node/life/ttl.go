package life

import (
	"time"

	"swarmboot/internal/node/nodeapi"
)

// Source says where a disk's time to live came from.
type Source string

// The sources. Older records have none, and so count as chosen.
const (
	Chosen  Source = ""        // for this disk, so no default changes it
	Default Source = "default" // another default may lengthen it
	Unset   Source = "unset"
)

// withTTL applies what a request says of the time to live.
func (s State) withTTL(l nodeapi.Lifetime) State {
	switch {
	case l.TTLSeconds != nil:
		s.TTL, s.TTLFrom = duration(*l.TTLSeconds), Chosen
	case l.DefaultTTLSeconds == nil:
	case s.TTLFrom == Unset, s.TTLFrom == Default && outlasts(duration(*l.DefaultTTLSeconds), s.TTL):
		s.TTL, s.TTLFrom = duration(*l.DefaultTTLSeconds), Default
	}
	return s
}

// duration never rounds down to 0, which is for ever.
func duration(seconds float64) time.Duration {
	if seconds == 0 {
		return 0
	}
	return max(1, time.Duration(seconds*float64(time.Second)))
}

func outlasts(a, b time.Duration) bool { return b != 0 && (a == 0 || a > b) }

// Expiry is when a disk that nobody has used since lastUse is deleted, or the zero time.
func (s State) Expiry(lastUse time.Time) time.Time {
	if s.TTL == 0 || s.Job != nil {
		return time.Time{}
	}
	if lastUse.Before(s.Renewed) {
		lastUse = s.Renewed
	}
	return lastUse.Add(s.TTL)
}

// AsKept is what a keep must ask for to undo a resume.
func (s State) AsKept() *nodeapi.Lifetime {
	if s.KeptTTL == nil {
		return &nodeapi.Lifetime{}
	}
	return &nodeapi.Lifetime{TTLSeconds: new(s.KeptTTL.Seconds())}
}

// KeepAgain undoes a resume of which its caller may never have heard.
func (s State) KeepAgain() Step { return s.withTTL(*s.AsKept()).keep(false) }
