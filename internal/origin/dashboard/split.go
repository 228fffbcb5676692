package dashboard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Party is one of those among which a storm's time is divided.
type Party string

// The parties. All but the publish and the guest are the farm's.
const (
	Publish    Party = "publish"
	Origins    Party = "origins"
	Peers      Party = "peers"
	HostDisk   Party = "disk"
	Processors Party = "processors"
	Node       Party = "node"
	Guest      Party = "guest"
)

var (
	parties     = []Party{Publish, Origins, Peers, HostDisk, Processors, Node, Guest}
	farmParties = parties[1 : len(parties)-1]
)

// noticeable is the least delay for which a boot or a storm is called slow.
const noticeable = 2 * time.Second

// Split divides a time among the parties.
type Split struct {
	Publish    time.Duration `json:"publish_ns"`
	Origins    time.Duration `json:"origins_ns"`
	Peers      time.Duration `json:"peers_ns"`
	Disk       time.Duration `json:"disk_ns"`
	Processors time.Duration `json:"processors_ns"`
	Node       time.Duration `json:"node_ns"`
	Guest      time.Duration `json:"guest_ns"`
}

func (s *Split) of(party Party) *time.Duration {
	return [...]*time.Duration{&s.Publish, &s.Origins, &s.Peers, &s.Disk, &s.Processors, &s.Node, &s.Guest}[slices.Index(parties, party)]
}

// splitBy makes a Split from each party's part.
func splitBy(part func(Party) time.Duration) (s Split) {
	for _, party := range parties {
		*s.of(party) = part(party)
	}
	return s
}

// Total adds up the parts.
func (s Split) Total() time.Duration { return s.Publish + s.farm() + s.Guest }

func (s Split) farm() time.Duration { return s.Origins + s.Peers + s.Disk + s.Processors + s.Node }

// scaledTo keeps the proportions, and changes the total.
func (s Split) scaledTo(total time.Duration) Split {
	scale := float64(total) / float64(max(1, s.Total()))
	return splitBy(func(party Party) time.Duration { return time.Duration(math.Round(scale * float64(*s.of(party)))) })
}

func (s Split) largest(among []Party) Party {
	return slices.MaxFunc(among, func(a, b Party) int { return cmp.Compare(*s.of(a), *s.of(b)) })
}

// holdUp names the farm's largest party if the farm took most of a boot, and noticeably long.
func (s Split) holdUp() Party {
	if s.farm() <= max(s.Guest, noticeable) {
		return ""
	}
	return s.largest(farmParties)
}

// Parts lists every party, in the order of Split's fields.
func (s Split) Parts() (parts []Wait) {
	for _, party := range parties {
		part := *s.of(party)
		parts = append(parts, Wait{string(party), part, int(math.Round(100 * float64(part) / float64(max(1, s.Total()))))})
	}
	return parts
}

// String spells the parts that have at least a hundredth.
func (s Split) String() string {
	var texts []string
	for _, part := range s.Parts() {
		if part.Percent > 0 {
			texts = append(texts, fmt.Sprintf("%s %s", part.Party, Span(part.Time)))
		}
	}
	return strings.Join(texts, ", ")
}

// split divides the VM's boot. Waits for storage are timed directly, so where the waits overlap, that for processors gives way first.
func (vm *VM) split() Split {
	spent := vm.Spent
	if !vm.divides() { // Its host has only the waits of the VM's whole life, and none for processors.
		spent.Origins, spent.Peers, spent.Disk = vm.WaitOrigin+max(0, vm.WaitAttach-vm.WaitNode), vm.WaitPeer, vm.WaitDisk
		spent.Node = vm.waitForNode()
	}
	s := Split{Origins: max(0, spent.Origins), Peers: max(0, spent.Peers), Disk: max(0, spent.Disk), Node: max(0, spent.Node)}
	left := vm.Boot - s.farm()
	if left <= 0 {
		return s.scaledTo(vm.Boot)
	}
	s.Processors = min(max(0, spent.Processors), left)
	s.Guest = left - s.Processors
	return s
}

// Share spells the party's percentage.
func (w Wait) Share() string {
	if w.Percent == 0 {
		return "-"
	}
	return fmt.Sprint(w.Percent, "%")
}
