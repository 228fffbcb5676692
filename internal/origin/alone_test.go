package origin

import (
	"strings"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/fleet"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAnOriginOnASnapshotFromItsLoneDaysWaitsForCallsAndThenOwnsUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r, ctx := newRig(t, 1), t.Context()
		first := r.origins[0]
		lookUp := func(tag string) {
			reader := r.client(keys.Reader, first)
			eventually(t, "it gives "+tag, func() bool { // a connection may break, but the origin itself must wait and then answer
				_, err := reader.Resolve(ctx, catalog.Ref{Name: tag})
				if err != nil && strings.Contains(err.Error(), "cannot confirm") {
					t.Fatal(err)
				}
				return err == nil
			})
		}
		r.publishTagged("rc1", numbered(1), "latest", "stable", "unused")
		snapshot := r.backup()[0]
		lookUp("latest")
		second := r.add(false)
		r.listPeers()
		r.start()
		r.publishTagged("rc2", numbered(2), "latest", "unused")
		must.Pass(t, first.reviewLoneAnswers(), first.farm.alone.outdated.Err()) // Gaining a member outdates nothing.

		r.stop()
		first.peers = nil
		began := time.Now()
		first.startOn(snapshot)
		lookUp("latest")
		lookUp("stable")
		if waited := time.Since(began); waited < fleet.ReturnTime {
			t.Errorf("it gave a tag %v after its start, before a member that runs is sure to have called", waited)
		}

		second.start()
		eventually(t, "it names the tags that it has given", func() bool {
			return strings.Contains(strings.Join(first.Health().Problems, "\n"), "jobs that have attached latest or stable since")
		})
	})
}
