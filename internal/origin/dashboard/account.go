package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
)

const (
	// slowFactor is how many times the usual a storm must take to be slow.
	slowFactor = 1.5
	// slowPublish is for a publish with which there is none to compare. It is what a whole release should take.
	slowPublish = 10 * time.Second
	// maxNamedHosts is how few hosts a slow storm's slow boots must be on for those to be named.
	maxNamedHosts = 3
)

// Account says how long a storm took, and why.
type Account struct {
	Began  time.Time `json:"began"`
	Image  string    `json:"image"`
	Steady bool      `json:"steady,omitempty"` // it is a period of a flow of jobs
	// Time is the slowest boot, with the publish if this is a release's first storm. It is a lower bound while Unsettled.
	Time      time.Duration `json:"time_ns"`
	Unsettled bool          `json:"unsettled,omitempty"`
	// Split divides Time. The boot is divided as the slowest tenth of the boots were on average.
	Split Split `json:"split"`
	// Usual is the median of some earlier storms, and is nil if there has been none.
	Usual *Split `json:"usual,omitempty"`
	// Cause is set if and only if the storm is slow.
	Cause Party `json:"cause,omitempty"`
	// Hosts names the hosts of the slow boots, if those are only a few of the storm's.
	Hosts []string `json:"hosts,omitempty"`
	// Undivided counts those of the slowest tenth whose hosts do not measure the wait for processors or writes.
	Undivided int `json:"undivided,omitempty"`

	digest piece.Name
}

// accountOf takes a run with the slowest boot first. It leaves out the publish, and all that depends on other storms.
func accountOf(image catalog.Listing, r run) Account {
	slowest := r.vms[0]
	a := Account{Began: r.began, Image: image.Name, digest: image.Digest, Steady: r.steady, Time: slowest.Boot, Unsettled: slowest.Booting || slowest.Interrupted}
	var sum Split
	for _, vm := range r.vms[:(len(r.vms)+9)/10] {
		one := vm.split()
		sum = splitBy(func(party Party) time.Duration { return *sum.of(party) + *one.of(party) })
		if !vm.divides() && vm.Boot > 0 {
			a.Undivided++
		}
	}
	a.Split = sum.scaledTo(a.Time)
	slow, others := map[string]bool{}, map[string]bool{}
	for _, vm := range r.vms {
		switch name := vm.Host; {
		case vm.Boot > slowest.Boot/2:
			slow[name] = true
		case len(slow) > maxNamedHosts || len(others) >= len(slow):
		case vm.Boot > 0 && !vm.Booting && !slow[name]:
			others[name] = true
		}
	}
	if len(slow) <= min(maxNamedHosts, len(others)) {
		a.Hosts = slices.SortedFunc(maps.Keys(slow), naturally)
	}
	return a
}

// judge finds the cause. A storm that is slower than usual is blamed on the party that has grown most. Any other is slow only if the
// farm took most of its boots, so that a farm which is always overloaded does not pass.
func (a *Account) judge(usual *Split) {
	a.Usual, a.Cause = usual, a.Split.holdUp()
	if usual == nil && a.mostlyPublish() {
		a.Cause = Publish
	}
	if a.worse() {
		a.Cause = splitBy(func(party Party) time.Duration { return *a.Split.of(party) - *usual.of(party) }).largest(parties)
	}
	if a.Cause == "" || a.Cause == Publish {
		a.Hosts = nil
	}
}

func (a Account) mostlyPublish() bool { return a.Split.Publish > max(slowPublish, a.Time/2) }

func (a Account) worse() bool {
	return a.Usual != nil && a.Time > max(a.Usual.Total()+noticeable, time.Duration(slowFactor*float64(a.Usual.Total())))
}

// Length spells the storm's time.
func (s Storm) Length() string { return atLeast(s.Unsettled || s.Partial, Span(s.Time)) }

// UsualLength spells the usual time.
func (a Account) UsualLength() string {
	if a.Usual == nil {
		return "-"
	}
	return Span(a.Usual.Total())
}

// Verdict says whether the storm is slow, and why.
func (s Storm) Verdict() string {
	var verdict string
	switch {
	case s.Cause != "":
		verdict = "slow: " + string(s.Cause)
		if s.Usual != nil && !s.worse() {
			verdict = "slow as usual: " + string(s.Cause)
		}
		if len(s.Hosts) > 0 {
			verdict += ", only on " + strings.Join(s.Hosts, " and ")
		}
		if s.Undivided > 0 && s.Cause == Guest {
			verdict += ", or the processors or disk of hosts that are too old to tell"
		}
	case s.Booting == 0 && s.Unfinished() == 0:
		verdict = "ok"
	}
	notes := []string{verdict}
	if s.Booting > 0 {
		notes = append(notes, fmt.Sprint(s.Booting, " still booting"))
	}
	if s.Unfinished() > 0 {
		notes = append(notes, english.Plural(s.Unfinished(), "boot", "")+" unfinished")
	}
	if s.FailedReads+s.FailedWrites > 0 {
		notes = append(slices.DeleteFunc(notes, func(note string) bool { return note == "ok" }), Failures(s.FailedReads, s.FailedWrites)+" failed")
	}
	return strings.TrimPrefix(strings.Join(notes, "; "), "; ")
}

// Kind tells a storm from a period of a flow.
func (a Account) Kind() string {
	if a.Steady {
		return "flow"
	}
	return "storm"
}

func latestStormFirst(a, b Storm) int {
	return cmp.Or(b.Began.Compare(a.Began), strings.Compare(a.Image, b.Image))
}
