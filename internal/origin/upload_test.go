package origin

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestPublishSendsOnlyWhatIsMissingAndSurvivesPowerLoss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		client := r.client(keys.Publisher)
		image := randomImage(1, 20<<20)
		first, sent, err := uploadToAll(t.Context(), client, "rc1", image)
		must.Pass(t, err)
		if sent < int64(len(image)) || sent > int64(len(image))*101/100 { // each piece leaves the publisher once
			t.Fatalf("sent %d bytes of %d to two origins", sent, len(image))
		}
		changed := slices.Clone(image)
		copy(changed[5<<20:], "new")
		second, sent, err := uploadToAll(t.Context(), client, "rc2", changed)
		if err != nil || sent > 2<<20 || second.Parent != first.Digest {
			t.Fatalf("the next release: sent %d bytes, parent %s, error %v", sent, second.Parent, err)
		}
		if again, sent, err := uploadToAll(t.Context(), client, "rc2", changed); err != nil || sent != 0 || again != second {
			t.Fatalf("a repeat: sent %d bytes, got %v, %v", sent, again, err)
		}
		_, _, err = uploadToAll(t.Context(), client, "rc2", image)
		wantError(t, err, originapi.ErrTaken)
		for _, s := range r.origins {
			s.restart()
			if record, _ := s.store.Image("rc2"); record != second || !s.has("rc1") || !s.has("rc2") {
				t.Fatalf("origin %s has %v", s.addr, record)
			}
		}
	})
}

func TestInterruptedPublishGoesOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		client := r.client(keys.Publisher)
		image := randomImage(1, 16<<20)
		r.origins[1].gate.budget.Store(12 << 20)
		_, _, err := uploadTo(t.Context(), client, 2, "rc", image)
		wantRetry(t, err)
		for _, s := range r.origins {
			_, err := s.store.Image("rc")
			wantError(t, err, originapi.ErrNotFound)
		}
		eventually(t, "the origin keeps what arrived", func() bool {
			report, err := r.origins[1].store.Collect(t.Context(), store.Plan{DryRun: true})
			return err == nil && report.Kept > 0
		})
		_, sent, err := uploadTo(t.Context(), client, 2, "rc", image)
		if err != nil || sent >= 2*int64(len(image)) || !r.origins[0].has("rc") || !r.origins[1].has("rc") {
			t.Fatalf("sent %d bytes, error %v", sent, err)
		}
	})
}

// The second origin's disk dies at each step of a publish in turn, and the power then goes.
func TestPublishSucceedsOnlyIfDurableEverywhere(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const farms = 4
	for first := range int64(farms) {
		t.Run(fmt.Sprint(first), func(t *testing.T) { bubble.Test(t, func(t *testing.T) { failEachStep(t, 1+first, farms) }) })
	}
}

func failEachStep(t *testing.T, first, stride int64) {
	r := newFarm(t, 2, 1)
	for step, done := first, false; !done; step += stride {
		name, image := fmt.Sprint("rc", step), randomImage(byte(step), 128<<10)
		var changes atomic.Int64
		r.origins[1].failOn(func(op crashfs.Op) bool { return op.Changes() && changes.Add(1) >= step })
		record, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), name, image)
		done = changes.Load() < step
		r.origins[1].restart()
		if err == nil && !r.origins[1].hasData(record) {
			t.Fatalf("step %d: the publish succeeded, and an origin lacks its pieces", step)
		}
		r.settle()
		if err != nil {
			if _, lookUp := r.gives(name); !errors.Is(err, originapi.ErrUnknown) && !errors.Is(lookUp, originapi.ErrNotFound) {
				t.Fatalf("step %d: the publish gave %v, and its name %v", step, err, lookUp)
			}
			r.publish(name, image)
		}
		eventually(t, "both origins have "+name, func() bool { return r.origins[0].has(name) && r.origins[1].has(name) })
	}
}

func TestRacingPublishersLeaveOneImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		r.publish("introduces-the-origins", tinyImage)
		// Two publishers each know one origin only, and the third knows both.
		clients := []*originclient.Client{r.client(keys.Publisher, r.origins[0]), r.client(keys.Publisher, r.origins[1]), r.client(keys.Publisher)}
		const rounds = 25
		winners := map[string]store.Record{}
		for round := range rounds {
			name := fmt.Sprint("rc", round)
			records, errs := make([]store.Record, len(clients)), make([]error, len(clients))
			var racers sync.WaitGroup
			for i, client := range clients {
				racers.Go(func() {
					records[i], _, errs[i] = uploadTo(t.Context(), client, 1, name, randomImage(byte(3*round+i), 4096))
				})
			}
			racers.Wait()
			for i, err := range errs {
				if _, taken := winners[name]; err == nil && !taken {
					winners[name] = records[i]
				} else if !errors.Is(err, originapi.ErrTaken) {
					t.Fatalf("%s: publisher %d got %v; all got %v", name, i, err, errs)
				}
			}
		}
		if len(winners) != rounds {
			t.Fatalf("%d of %d races had a winner", len(winners), rounds)
		}
		for name, winner := range winners {
			for _, s := range r.origins {
				eventually(t, "both origins have "+name, func() bool { return s.has(name) })
				if record, _ := s.store.Image(name); record != winner {
					t.Fatalf("origin %s has %v, and the winner was %v", s.addr, record, winner)
				}
			}
		}
	})
}
