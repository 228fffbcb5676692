package life

import (
	"time"

	"swarmboot/internal/node/nodeapi"
)

// Source says where a disk's time to live came from.
type Source string

// The sources. Older records have none, and so count as chosen.
const (
	Chosen  Source = ""        // it was given for this disk, so no default changes it
	Default Source = "default" // another default may lengthen it, and it spares a disk that a VM may still want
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

// Expiry is when the time to live of a disk that nobody has used since lastUse ends, or the zero time.
// A default was not chosen for this disk, so it does not apply to an attached one that a guest has used: that VM may only be shut off.
func (s State) Expiry(lastUse time.Time, hadGuest bool) time.Time {
	if s.TTL == 0 || s.Holder() != nil || s.TTLFrom == Default && !s.Kept && hadGuest {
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

// withKeptTTL remembers the time to live of a kept or unclaimed disk, if the request that led to s has changed it.
func (s State) withKeptTTL(before State) State {
	if s.KeptTTL == nil && (s.TTL != before.TTL || s.TTLFrom != before.TTLFrom) {
		s.KeptTTL, s.KeptTTLFrom = new(before.TTL), before.TTLFrom
	}
	return s
}

// KeepAgain undoes a resume that no write has followed. cutOff is as for keep.
func (s State) KeepAgain(cutOff bool) Step {
	if s.KeptTTL != nil {
		s.TTL, s.TTLFrom = *s.KeptTTL, s.KeptTTLFrom
	}
	return s.keep(cutOff)
}

// withLongerTTL takes another time to live if that is longer. A resume that no write has followed may only lengthen it.
func (s State) withLongerTTL(other time.Duration, from Source) State {
	if outlasts(other, s.TTL) {
		s.TTL, s.TTLFrom = other, from
	}
	return s
}
