package shape

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// A draw seeds the choice of a percentage of the hosts. Within one draw a percentage is always the same hosts,
// so that a fault can be undone. Draws are independent, so that the hosts that fail are not just the slow ones.
type draw uint64

const (
	drawFaults draw = 1 + iota
	drawLinks
	drawEmpty
	drawLate
)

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

// resolve returns the numbers of a target's machines. A site includes its origins.
func (f *Farm) resolve(target string, d draw) ([]int, error) {
	hosts := len(f.Hosts)
	if target == "origins" {
		return f.where(func(n int) bool { return n >= hosts }), nil
	}
	if text, ok := strings.CutSuffix(target, "%"); ok && hosts > 0 {
		if percent, _ := strconv.ParseFloat(text, 64); percent > 0 && percent <= 100 {
			return rand.New(rand.NewPCG(uint64(d), 1)).Perm(hosts)[:max(1, int(math.Floor(percent*float64(hosts)/100)))], nil
		}
	}
	for prefix, kind := range map[string]struct {
		count int
		of    func(machine int) int
	}{
		"host":   {hosts, func(n int) int { return n }},
		"origin": {len(f.Origins), func(n int) int { return n - hosts }},
		"rack":   {len(f.Racks), func(n int) int { return f.Machine(n).Rack }},
		"site":   {len(f.Sites), func(n int) int { return f.Machine(n).Site }},
	} {
		if text, ok := strings.CutPrefix(target, prefix); ok {
			first, last, err := ParseRange(text, kind.count)
			if err != nil {
				return nil, fmt.Errorf("target %.40s: %w", target, err)
			}
			return f.where(func(n int) bool { return first <= kind.of(n) && kind.of(n) <= last }), nil
		}
	}
	return nil, fmt.Errorf("%.40q is not a target: want hostN, hostN-M, rackN, siteN, originN, origins or a percentage", target)
}

func (f *Farm) where(chosen func(machine int) bool) (machines []int) {
	for n := range len(f.Hosts) + len(f.Origins) {
		if chosen(n) {
			machines = append(machines, n)
		}
	}
	return machines
}

func (f *Farm) eachHost(target string, d draw, change func(*Machine)) error {
	machines, err := f.resolve(target, d)
	if err != nil {
		return err
	}
	if machines[0] >= len(f.Hosts) {
		return fmt.Errorf("target %.40s has no host", target)
	}
	for _, n := range machines {
		if n < len(f.Hosts) {
			change(&f.Hosts[n])
		}
	}
	return nil
}
