package shape

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Action is what a fault does.
type Action string

// The actions. Wipe and Corrupt kill the daemon before they harm its cache or store.
const (
	Kill    Action = "kill"
	Stop    Action = "stop"
	Wipe    Action = "wipe"
	Corrupt Action = "corrupt"
	Restart Action = "restart"
	Pause   Action = "pause"
	Resume  Action = "resume"
	Cut     Action = "cut"
	CutOut  Action = "cut-out"
	CutIn   Action = "cut-in"
	Slow    Action = "slow"
	Heal    Action = "heal"
)

// harm is a set of things that can keep a machine's guests from finishing.
type harm int

const (
	dead harm = 1 << iota
	frozen
	parted
)

var effects = map[Action]struct{ sets, clears harm }{
	Kill: {dead, frozen}, Stop: {dead, frozen}, Wipe: {dead, frozen}, Corrupt: {dead, frozen}, Restart: {0, dead | frozen},
	Pause: {frozen, 0}, Resume: {0, frozen},
	Cut: {parted, 0}, CutOut: {parted, 0}, CutIn: {parted, 0}, Slow: {parted, 0}, Heal: {0, parted},
}

// Actions lists them all.
func Actions() []Action { return slices.Sorted(maps.Keys(effects)) }

// Fault is written AT:ACTION:TARGET, as in "1s:pause:10%" or "2s:slow=2:host3".
type Fault struct {
	At     time.Duration
	Action Action
	Mbit   float64 // for Slow
	Target string  // hostN, hostN-M, rackN, siteN, originN, origins, or P% of the hosts
}

// OnNetwork reports whether the fault acts on links, not on daemons.
func (f Fault) OnNetwork() bool { return (effects[f.Action].sets|effects[f.Action].clears)&parted != 0 }

// UnmarshalText reads a fault. Its target is checked later, against the farm.
func (f *Fault) UnmarshalText(text []byte) error {
	parts := strings.Split(string(text), ":")
	if len(parts) != 3 {
		return fmt.Errorf("%.60q is not AT:ACTION:TARGET, such as 1s:pause:10%%", text)
	}
	at, err := parseMoment(parts[0])
	if err != nil {
		return err
	}
	action, rate, hasRate := strings.Cut(parts[1], "=")
	*f = Fault{At: at, Action: Action(action), Target: parts[2]}
	if _, known := effects[f.Action]; !known || hasRate != (f.Action == Slow) {
		return fmt.Errorf("%.40q is not an action: want one of %v, where slow is written slow=MBIT", parts[1], Actions())
	}
	if hasRate {
		f.Mbit, err = parseMbit(rate)
	}
	return err
}

// MarshalText is the reverse of UnmarshalText.
func (f Fault) MarshalText() ([]byte, error) {
	if f.Action == Slow {
		return fmt.Appendf(nil, "%v:%s=%g:%s", f.At, f.Action, f.Mbit, f.Target), nil
	}
	return fmt.Appendf(nil, "%v:%s:%s", f.At, f.Action, f.Target), nil
}

// Step is a fault with the numbers of its machines.
type Step struct {
	Fault
	Machines []int
}

// Schedule is a farm's faults. Its steps also start the late hosts, which does not count as a fault.
type Schedule struct {
	Steps       []Step       // in time order
	OriginsLost bool         // at some time no origin is in good order
	state       map[int]harm // after the last step; a machine that none names is absent
}

// Touches reports whether any fault names a machine.
func (s Schedule) Touches(machine int) bool {
	_, named := s.state[machine]
	return named
}

// LeavesDown reports whether a machine is still harmed after the last step.
func (s Schedule) LeavesDown(machine int) bool { return s.state[machine] != 0 }

func (f *Farm) schedule(faults []Fault) (Schedule, error) {
	s := Schedule{state: map[int]harm{}}
	for _, fault := range slices.SortedStableFunc(slices.Values(faults), func(a, b Fault) int { return cmp.Compare(a.At, b.At) }) {
		machines, err := f.resolve(fault.Target, drawFaults)
		if err != nil {
			return s, fmt.Errorf("--fault: %w", err)
		}
		s.Steps = append(s.Steps, Step{fault, machines})
		for _, n := range machines {
			s.state[n] = s.state[n]&^effects[fault.Action].clears | effects[fault.Action].sets
		}
		sound := f.where(func(n int) bool { return n >= len(f.Hosts) && !s.LeavesDown(n) })
		s.OriginsLost = s.OriginsLost || len(sound) == 0
	}
	s.Steps = append(f.joins(), s.Steps...)
	slices.SortStableFunc(s.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return s, nil
}

// joins returns the steps that start the late hosts.
func (f *Farm) joins() (steps []Step) {
	joining := map[time.Duration][]int{}
	for n, m := range f.Hosts {
		if m.Late {
			joining[m.Joins] = append(joining[m.Joins], n)
		}
	}
	for at, hosts := range joining {
		steps = append(steps, Step{Fault{At: at, Action: Restart}, hosts})
	}
	return steps
}
