package history

import (
	"context"
	"testing"

	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// TestAnOldOriginCatchesUpBeforeItAnswers moves a tag, and has an origin come back from before that move while the
// other is paused. Random faults reach this case in only some runs.
func TestAnOldOriginCatchesUpBeforeItAnswers(t *testing.T) {
	skipInSoak(t)
	s := newSetup(t)
	s.hosts = 3
	for plant, wrong := range map[string]bool{"none": false, "answer-unmet": true} {
		t.Run(plant, func(t *testing.T) {
			t.Parallel()
			s := s
			s.plant = plant
			f := newFarm(t, s)
			release := func(n int) {
				image := f.newImage(n)
				must.Pass(t, f.publish(t.Context(), image))
				if !persist(func() int { return f.moveTag(image.name) }) {
					t.Fatal("the tag did not move")
				}
			}
			release(0)
			ctx, stop := context.WithCancel(t.Context())
			stopped := make(chan struct{})
			go func() { f.keepAsking(ctx); close(stopped) }()
			err := f.deal(fault{kind: "lone old disk", strike: func(m *machine, _ func()) error {
				return rewind(tamperAlone)(m, func() { release(1) })
			}}, f.origins, f.random("victim"))
			stop()
			<-stopped
			must.Pass(t, err)
			expectBroken(t, check.Check(&f.record), check.FixedNames, wrong)
		})
	}
}

// expectBroken wants a promise broken if a bug was planted, and otherwise none.
func expectBroken(t *testing.T, verdict check.Verdict, promise check.Promise, broken bool) {
	t.Helper()
	if caught := verdict.Violations[promise]; broken && len(caught) > 0 {
		t.Logf("caught %d times or more: %s", len(caught), caught[0])
	} else if broken || len(verdict.Violations) > 0 {
		t.Errorf("the verdict: %+v", verdict)
	}
}
