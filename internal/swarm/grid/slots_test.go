package grid

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

// moved returns how many copies of an image must be placed anew when one roster follows another.
func moved(before, after []Member) float64 {
	was, is, count := New(before), New(after), 0
	for _, m := range after {
		old, share := was.View(m.Addr).Share(), is.View(m.Addr).Share()
		if !slices.Contains(before, m) {
			old = Share{}
		}
		for slot := range slots {
			if share.own.has(slot) && !old.own.has(slot) {
				count++
			}
		}
	}
	return float64(count) / slots
}

func TestAJoinOrALeaveMovesAtMostTwiceTheLeast(t *testing.T) {
	for hosts := 2; hosts <= maxRow; hosts++ {
		members := farm(hosts, racksOf(hosts))
		if most := max(moved(members[1:], members), moved(members, members[1:])); most > 2/float64(hosts) {
			t.Errorf("one of %d hosts moves %.1f%% of the image", hosts, 100*most)
		}
	}
}

func TestASplitPlacesLittleMoreThanTheNewRowsCopy(t *testing.T) {
	members := farm(3*maxRow, racksOf(3*maxRow))
	rows := func(hosts int) int { return len(New(members[:hosts]).sites[""].rows) }
	for hosts := maxRow; hosts < len(members); hosts++ {
		added := rows(hosts+1) - rows(hosts)
		if got := moved(members[:hosts], members[:hosts+1]); added > 1 || got > float64(added)+0.08 {
			t.Errorf("host %d adds %d rows, and moves %.0f%% of the image", hosts+1, added, 100*got)
		}
	}
}

// withSpeeds returns racks of 20, whose first hosts have the given speeds, and the others the usual one.
func withSpeeds(hosts, usual int, first ...int) []Member {
	members := farm(hosts, racksOf(20))
	for i := range members {
		members[i].Mbit = usual
		if i < len(first) {
			members[i].Mbit = first[i]
		}
	}
	return members
}

func TestSharesFollowSpeeds(t *testing.T) {
	for name, c := range map[string]struct {
		members []Member
		part    float64 // of the first host
	}{
		"a tenth of the speed":     {withSpeeds(20, 1000, 100), 0},
		"a quarter":                {withSpeeds(20, 10000, 2500), 0.25 / 19.25},
		"four tenths":              {withSpeeds(20, 1000, 400), 0.5 / 19.5},
		"an error of measuring":    {withSpeeds(20, 1000, 600), 1.0 / 20},
		"not yet measured":         {withSpeeds(20, 1000, 0), 1.0 / 20},
		"the only one measured":    {withSpeeds(20, 0, 100), 1.0 / 20},
		"one of three fast hosts":  {withSpeeds(20, 1000, 10000, 10000, 10000), 1.0 / 3},
		"one of two liars":         {withSpeeds(20, 1000, math.MaxInt, math.MaxInt), 1.0 / 20},
		"one of two liars in ten":  {withSpeeds(10, 1000, math.MaxInt, math.MaxInt), 1.0 / 10},
		"a liar in a rack of four": {withSpeeds(4, 1000, math.MaxInt), 1.0 / 4},
	} {
		view := New(c.members).View("h0")
		if got := view.Part(view.Position()); got < c.part*0.6 || got > c.part*1.3 {
			t.Errorf("%s: the host has %.3f of the keys, want %.3f", name, got, c.part)
		}
	}
}

func TestASlowRackHasNoRootsEvenIfOneOfItsHostsLies(t *testing.T) {
	g := New(withSpeeds(40, 1000, append(slices.Repeat([]int{100}, 19), math.MaxInt)...))
	for host := range 20 {
		view := g.View(fmt.Sprint("h", host))
		for key := range uint64(5000) {
			if view.isRoot(key) {
				t.Fatalf("host %d is the root of key %d", host, key)
			}
		}
	}
}

func TestEmptyHostsMoveNothingUnlessTheyAreMany(t *testing.T) {
	members := farm(24, racksOf(24))
	for i := 16; i < len(members); i++ {
		members[i].Stock = Empty
	}
	if got := moved(members[:16], members[:20]); got != 0 {
		t.Errorf("4 empty hosts among 20 move %.0f%% of the image", 100*got)
	}
	if got := moved(members[:16], members); got < 0.25 {
		t.Errorf("8 empty hosts among 24 take only %.0f%% of the image", 100*got)
	}
}

func TestNoSlotMovesAsANewFarmBecomesStocked(t *testing.T) {
	members := farm(20, racksOf(20))
	stocked := New(members).View("h0")
	for _, state := range []Stock{Empty, Filling, Stocked} {
		for i := range members {
			members[i].Stock = state
			if state != Empty && !New(members).View("h0").SameDelegates(stocked) {
				t.Fatalf("slots moved when host %d became %q", i, state)
			}
		}
	}
}

// BenchmarkGrowingRack reports what each join moves as a rack grows to 200 hosts, over the newcomer's equal part of the rack's copies.
func BenchmarkGrowingRack(b *testing.B) {
	members := farm(200, racksOf(200))
	for b.Loop() {
		var sum, worst, most, over float64
		for hosts := 2; hosts <= len(members); hosts++ {
			got := moved(members[:hosts-1], members[:hosts])
			ratio := got * float64(hosts) / moved(nil, members[:hosts])
			sum, worst, most = sum+got, max(worst, ratio), max(most, got)
			if ratio > 2 {
				over++
			}
		}
		b.ReportMetric(sum, "images-in-all")
		b.ReportMetric(most, "images-at-once")
		b.ReportMetric(worst, "worst-ratio")
		b.ReportMetric(over, "joins-over-2")
		b.ReportMetric(moved(nil, members[:48]), "copies-at-48")
		b.ReportMetric(moved(nil, members), "copies-at-200")
	}
}
