package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/retry"
)

// Fault is one step of a schedule, written AT:ACTION:TARGET, as in "1s:pause:10%" or "2s:slow=2:host3".
type Fault struct {
	At     time.Duration
	Action string
	Mbit   float64 // for slow
	Target string  // hostN, hostN-M, rackN, originN, origins, or P% of the hosts
}

// What can keep a machine's guests from finishing.
const (
	dead = 1 << iota
	frozen
	parted
)

var actions = map[string]struct {
	do           func(rig.Group) error
	sets, clears int
	network      bool
}{
	"kill":    {rig.Group.Kill, dead, frozen, false},
	"stop":    {rig.Group.Stop, dead, frozen, false},
	"wipe":    {rig.Group.Wipe, dead, frozen, false},
	"corrupt": {rig.Group.Corrupt, dead, frozen, false},
	"restart": {rig.Group.Restart, 0, dead | frozen, false},
	"pause":   {rig.Group.Pause, frozen, 0, false},
	"resume":  {rig.Group.Resume, 0, frozen, false},
	"cut":     {rig.Group.Cut, parted, 0, true},
	"cut-out": {func(g rig.Group) error { return g.CutTo(g.Others()) }, parted, 0, true},
	"cut-in":  {func(g rig.Group) error { return g.Others().CutTo(g) }, parted, 0, true},
	"slow":    {nil, parted, 0, true},
	"heal":    {rig.Group.Heal, 0, parted, true},
}

// UnmarshalText reads a fault. Its target is checked later, against the farm.
func (f *Fault) UnmarshalText(text []byte) error {
	parts := strings.Split(string(text), ":")
	if len(parts) != 3 {
		return fmt.Errorf("%.60q is not AT:ACTION:TARGET, such as 1s:pause:10%%", text)
	}
	at, err := time.ParseDuration(parts[0])
	if err != nil || at < 0 {
		return fmt.Errorf("%.40q is not a time after the start, such as 1.5s", parts[0])
	}
	action, rate, hasRate := strings.Cut(parts[1], "=")
	mbit, _ := strconv.ParseFloat(rate, 64)
	if _, known := actions[action]; !known || hasRate != (action == "slow") || hasRate && !(mbit >= 0.01 && mbit <= 1e6) {
		return fmt.Errorf("%.40q is not an action: want one of %s, where slow is written slow=MBIT",
			parts[1], strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	}
	*f = Fault{at, action, mbit, parts[2]}
	return nil
}

// ParseRange reads "N" or "N-M" as the numbers from first to last, all below count.
func ParseRange(text string, count int) (first, last int, err error) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.Atoi(from)
	last, lastErr := strconv.Atoi(to)
	if firstErr != nil || lastErr != nil || first > last || last >= count {
		return 0, 0, fmt.Errorf("%.40q is not N or N-M within 0 to %d", text, count-1)
	}
	return first, last, nil
}

// resolve names a target's machines. A percentage always draws the same hosts.
func resolve(r *rig.Rig, target string, rackSize int) (rig.Group, error) {
	if target == "origins" {
		return r.Origins, nil
	}
	if text, ok := strings.CutSuffix(target, "%"); ok {
		if percent, _ := strconv.ParseFloat(text, 64); percent > 0 && percent <= 100 {
			hosts := slices.Clone(r.Hosts)
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
			return hosts[:max(1, int(math.Floor(percent*float64(len(hosts))/100)))], nil
		}
	}
	for prefix, kind := range map[string]struct {
		machines rig.Group
		size     int
	}{"host": {r.Hosts, 1}, "rack": {r.Hosts, rackSize}, "origin": {r.Origins, 1}} {
		if text, ok := strings.CutPrefix(target, prefix); ok {
			first, last, err := ParseRange(text, (len(kind.machines)+kind.size-1)/kind.size)
			if err != nil {
				return nil, fmt.Errorf("target %.40s: %w", target, err)
			}
			return kind.machines[first*kind.size : min((last+1)*kind.size, len(kind.machines))], nil
		}
	}
	return nil, fmt.Errorf("%.40q is not a target: want hostN, hostN-M, rackN, originN, origins or a percentage", target)
}

// schedule is faults in time order, with their machines.
type schedule struct {
	faults      []Fault
	targets     []rig.Group
	state       map[*rig.Machine]int // after the last fault; a machine that none names is absent
	originsLost bool
}

func newSchedule(r *rig.Rig, c Config) (*schedule, error) {
	s := &schedule{faults: slices.Clone(c.Faults), state: map[*rig.Machine]int{}}
	slices.SortStableFunc(s.faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	for _, f := range s.faults {
		target, err := resolve(r, f.Target, c.RackSize)
		if err != nil {
			return nil, err
		}
		s.targets = append(s.targets, target)
		for _, m := range target {
			s.state[m] = s.state[m]&^actions[f.Action].clears | actions[f.Action].sets
		}
		s.originsLost = s.originsLost || !slices.ContainsFunc(r.Origins, func(m *rig.Machine) bool { return s.state[m] == 0 })
	}
	return s, nil
}

// run applies the faults one after another, so a slow one delays the rest.
func (s *schedule) run(ctx context.Context, start time.Time) (err error) {
	for i, f := range s.faults {
		if !retry.SleepUntil(ctx, start.Add(f.At)) {
			break
		}
		if f.Action == "slow" {
			err = errors.Join(err, s.targets[i].Slow(f.Mbit))
		} else {
			err = errors.Join(err, actions[f.Action].do(s.targets[i]))
		}
	}
	return err
}
