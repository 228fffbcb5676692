package originapi

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/origin/catalog"
)

// PathWarm takes a WarmOrder, which may be repeated, and answers with a WarmProgress.
const PathWarm = "/warm"

const (
	// MaxWarmOrders is how many orders a host remembers.
	MaxWarmOrders = 16
	// WarmLost is the Error of a host that had carried an order out.
	WarmLost = "its cache has lost part of the image since it was warmed"
	// WarmDrained is likewise that of a host that has been put back into service since.
	WarmDrained = "the host was drained when the order came"
	// WarmOutdated is that of a host whose share has been placed since it failed, as when it has shrunk.
	WarmOutdated = "its share could not be placed at first"
	// WarmRedealt is that of a host whose equal share has given way to another command's order. That command will ask for equal shares too.
	WarmRedealt = "another warming of the image has had its shares dealt by speed"
	// WarmCrowded is that of a host that may succeed once others are back.
	WarmCrowded = "it cannot hold the shares of the hosts that are down or draining beside its own: start those, or raise --cache-size"
)

// WarmOrder asks every host to fetch an image's hot set and its own share of the rest.
type WarmOrder struct {
	ID    string      `json:"id"`
	Image catalog.Ref `json:"image"`
	// Check starts at 1. A repeat with a greater one has each host look at its cache again, and report at once.
	Check int `json:"check,omitempty"`
	// Even has the hosts hold equal shares of the image, whatever their speeds.
	Even bool `json:"even,omitempty"`
}

// WarmState is how far a host has got with an order. Where origins differ about one check, the greater stands.
type WarmState uint8

// A host that is down or drained is absent.
const (
	WarmAbsent WarmState = iota
	WarmPending
	WarmFailed
	WarmDone
)

// WarmOutcome is one host's progress.
type WarmOutcome struct {
	State WarmState `json:"state"`
	Error string    `json:"error,omitempty"`
	// Progress grows while a host that is pending gets further.
	Progress int64 `json:"progress,omitempty"`
	// Checked is the latest WarmOrder.Check that the outcome follows.
	Checked int `json:"checked,omitempty"`
	// Among is the SumHosts of the hosts that this one counts on to hold their own shares.
	Among uint64 `json:"among,omitempty"`
	// Even says that the host holds an equal share, or has no room for the one that its speed gives it. All must then hold equal ones.
	Even bool `json:"even,omitempty"`
	// Drained marks an absent host that is up.
	Drained bool `json:"drained,omitempty"`
}

// SumHosts identifies a set of addresses, in any order. The sums of its parts add up to it.
func SumHosts(addrs []string) (sum uint64) {
	for _, addr := range addrs {
		sum += xxh3.HashString(addr)
	}
	return sum
}

// Compare ranks what two origins have heard from one host.
func (o WarmOutcome) Compare(other WarmOutcome) int {
	return cmp.Or(cmp.Compare(o.Checked, other.Checked), cmp.Compare(o.State, other.State), cmp.Compare(o.Progress, other.Progress))
}

// WarmProgress is what one origin has heard of an order.
type WarmProgress struct {
	Hosts   map[string]WarmOutcome `json:"hosts"` // by address
	Settled bool                   `json:"settled"`
}
