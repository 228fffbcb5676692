// Package shape describes a test farm: its links, racks and sites, which hosts are empty or late,
// and what fails when. Real storms and simulated ones take the same description.
//
// A Spec says how a farm differs from an Even one. Laying it out gives a Farm, which lists every machine.
package shape

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	leastMbit, mostMbit = 0.01, 1e6
	mostRoundTrip       = time.Second
)

// ErrAllEmpty refuses Spec.Empty in a cold storm.
var ErrAllEmpty = errors.New("--empty needs --warm: without it every host is empty")

// Even is a farm at one site, whose hosts are all alike. A rate of 0 is no limit.
type Even struct {
	Hosts, Origins, RackSize int
	HostMbit, OriginMbit     float64 // each machine's link
}

// Network is what makes a farm's network uneven. Its tags make it command-line flags too.
type Network struct {
	Links      []Link    `json:"links,omitempty" name:"link" placeholder:"MBIT:TARGET" help:"Give some machines another link rate, as in 100:25% or 10000:rack0-3."`
	UplinkMbit float64   `json:"uplink_mbit,omitempty" placeholder:"MBIT" help:"Each rack's uplink (default: no limit)."`
	FarSites   []FarSite `json:"far_sites,omitempty" name:"far-site" placeholder:"HOSTS:ROUNDTRIP:MBIT[:origin]" help:"Put some of the hosts at a site of their own, behind one link, as in 10:30ms:300."`
}

// IsEven reports whether the network leaves an even farm as it is.
func (n Network) IsEven() bool { return len(n.Links)+len(n.FarSites) == 0 && n.UplinkMbit == 0 }

// Spec is all that makes a farm uneven. Its tags make it command-line flags too.
type Spec struct {
	Network `embed:""`
	Empty   []string `json:"empty,omitempty" placeholder:"TARGET" help:"With --warm: hosts that begin with nothing, such as 10%."`
	Late    []Late   `json:"late,omitempty" placeholder:"AT:TARGET" help:"Empty hosts that join, and start their guests, this long into the storm, as in 1s:rack2."`
	Faults  []Fault  `json:"faults,omitempty" name:"fault" placeholder:"AT:ACTION:TARGET" help:"Such as 1s:pause:10%,16s:resume:10% or 2s:slow=2:host3."`
}

// Link gives some machines a rate, and is written MBIT:TARGET.
type Link struct {
	Mbit   float64
	Target string
}

// UnmarshalText reads a link. Its target is checked later, against the farm.
func (l *Link) UnmarshalText(text []byte) (err error) {
	rate, target, found := strings.Cut(string(text), ":")
	if !found {
		return fmt.Errorf("%.60q is not MBIT:TARGET, such as 100:25%%", text)
	}
	l.Target = target
	l.Mbit, err = parseMbit(rate)
	return err
}

// MarshalText is the reverse of UnmarshalText.
func (l Link) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%g:%s", l.Mbit, l.Target), nil }

// FarSite is a site that one link joins to the main one. It is written HOSTS:ROUNDTRIP:MBIT[:origin].
type FarSite struct {
	Hosts     int
	RoundTrip time.Duration
	Mbit      float64
	Origin    bool // it has an origin of its own, besides those of the main site
}

// UnmarshalText reads a far site.
func (s *FarSite) UnmarshalText(text []byte) (err error) {
	rest, origin := strings.CutSuffix(string(text), ":origin")
	parts := strings.Split(rest, ":")
	if len(parts) != 3 {
		return fmt.Errorf("%.60q is not HOSTS:ROUNDTRIP:MBIT[:origin], such as 10:30ms:300", text)
	}
	s.Origin = origin
	s.Hosts, err = strconv.Atoi(parts[0])
	if err != nil || s.Hosts < 1 {
		return fmt.Errorf("%.40q is not a number of hosts", parts[0])
	}
	s.RoundTrip, err = time.ParseDuration(parts[1])
	if err != nil || s.RoundTrip < 0 || s.RoundTrip > mostRoundTrip {
		return fmt.Errorf("%.40q is not a round trip of 0s to %v, such as 30ms", parts[1], mostRoundTrip)
	}
	s.Mbit, err = parseMbit(parts[2])
	return err
}

// MarshalText is the reverse of UnmarshalText.
func (s FarSite) MarshalText() ([]byte, error) {
	text := fmt.Appendf(nil, "%d:%v:%g", s.Hosts, s.RoundTrip, s.Mbit)
	if s.Origin {
		text = append(text, ":origin"...)
	}
	return text, nil
}

// Late is hosts that join during the storm, and is written AT:TARGET.
type Late struct {
	At     time.Duration
	Target string
}

// UnmarshalText reads late hosts. Their target is checked later, against the farm.
func (l *Late) UnmarshalText(text []byte) (err error) {
	at, target, found := strings.Cut(string(text), ":")
	if !found {
		return fmt.Errorf("%.60q is not AT:TARGET, such as 1s:10%%", text)
	}
	l.Target = target
	l.At, err = parseMoment(at)
	return err
}

// MarshalText is the reverse of UnmarshalText.
func (l Late) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%v:%s", l.At, l.Target), nil }

func parseMbit(text string) (float64, error) {
	mbit, _ := strconv.ParseFloat(text, 64)
	if !(mbit >= leastMbit && mbit <= mostMbit) {
		return 0, fmt.Errorf("%.40q is not a rate of %g to %.0f Mb/s, such as 100", text, leastMbit, mostMbit)
	}
	return mbit, nil
}

func parseMoment(text string) (time.Duration, error) {
	at, err := time.ParseDuration(text)
	if err != nil || at < 0 {
		return 0, fmt.Errorf("%.40q is not a time after the start, such as 1.5s", text)
	}
	return at, nil
}
