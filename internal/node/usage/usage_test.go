package usage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// host is a history, and the origins' list that it follows.
type host struct {
	*testing.T
	history History
	list    []store.Record
	seq     uint64
}

func digest(name string) (d piece.Name) {
	copy(d[:], name)
	return d
}

func (h *host) publish(name, parent string) store.Record {
	h.seq++
	r := store.Record{Name: name, Digest: digest(name), Parent: digest(parent), Seq: h.seq}
	h.list = append(h.list, r)
	h.history = h.history.Follow(ReleasesOf(h.list))
	return r
}

func (h *host) run(jobs int, images ...store.Record) {
	for range jobs {
		h.history = h.history.Add(ReleasesOf(h.list), images...)
	}
}

func (h *host) want(earned bool, image store.Record) {
	h.Helper()
	if slices.Contains(h.history.Earned(), image.Digest) != earned {
		h.Fatalf("after %d jobs, %s has earned its place: %v", len(h.history), image.Name, !earned)
	}
}

func TestEachReleaseOfALineIsPlacedBeforeItsFirstJob(t *testing.T) {
	for shape, parent := range map[string]func(int) string{
		"each built on the last": func(i int) string { return fmt.Sprint("r", i-1) },
		"each built on one base": func(int) string { return "r0" },
	} {
		t.Run(shape, func(t *testing.T) {
			h := &host{T: t}
			first := h.publish("r0", "")
			h.want(false, first)
			h.run(1, first)
			h.want(true, first)
			for i := 1; i < 200; i++ {
				next := h.publish(fmt.Sprint("r", i), parent(i))
				h.want(true, next)
				h.run(i%3, next)    // some candidates never boot
				h.list = h.list[1:] // and only the latest is kept
			}
		})
	}
}

func TestEightLinesAreAllPlacedOnceEachHasHadManyJobs(t *testing.T) {
	h := &host{T: t}
	for round := range 6 {
		for line := range 8 {
			release := h.publish(fmt.Sprint(line, round), fmt.Sprint(line, round-1))
			h.want(round >= 2, release)
			h.run(16, release)
			h.want(true, release)
		}
	}
}

func TestBranchesOfABusyImageDoNotInheritItsJobs(t *testing.T) {
	h := &host{T: t}
	trunk := h.publish("trunk", "")
	for i := range 20 {
		h.want(false, h.publish(fmt.Sprint("branch", i), "trunk"))
		h.run(recentJobs, trunk)
		h.want(true, trunk)
	}
}

func TestOfAHundredBranchesOnlyTheBusiestArePlaced(t *testing.T) {
	h := &host{T: t}
	h.publish("b0", "")
	for i := 1; i < 100; i++ {
		h.publish(fmt.Sprint("b", i), "b0")
	}
	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, 99)
	for range 1000 {
		h.run(1, h.list[popularity.Uint64()])
		for _, image := range h.history.Earned() {
			if !slices.Contains([]piece.Name{digest("b0"), digest("b1"), digest("b2")}, image) {
				t.Fatalf("%s is placed", image[:3])
			}
		}
	}
	h.want(true, h.list[0])
}

func TestEveryDiskOfAJobCounts(t *testing.T) {
	h := &host{T: t}
	system, data := h.publish("system", ""), h.publish("data", "")
	h.run(1, system, data, data)
	h.want(true, system)
	h.want(true, data)
	h.run(1, system)
	h.want(false, data)
}

func TestAnImageThatIsNoLongerBootedLosesItsPlace(t *testing.T) {
	h := &host{T: t}
	old, other := h.publish("old", ""), h.publish("other", "")
	h.run(1000, old)
	h.run(1, other)
	h.want(true, old)
	h.want(false, other)
	h.run(KeptJobs, other)
	h.want(false, old)
	h.want(true, other)
}

func TestAHostThatBootsFewOfALinesReleasesDoesNotFollowIt(t *testing.T) {
	h := &host{T: t}
	for build := range 400 { // each has one job, on one of twenty hosts
		image := h.publish(fmt.Sprint("build", build), "base")
		if build%20 == 0 {
			h.run(1, image)
		}
		if build > 2*laterReleases {
			h.want(false, image)
		}
	}
}
