package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

func TestAnEmptyHostBecomesStockedOnlyBetweenStorms(t *testing.T) {
	type step struct {
		after           time.Duration
		hasPieces, busy bool
		want            grid.Stock
	}
	for name, steps := range map[string][]step{
		"by booting": {
			{time.Hour, false, true, grid.Empty}, {time.Hour, true, true, grid.Empty}, {time.Second, true, false, grid.Filling},
			{time.Second, true, false, grid.Filling}, {fillingTime, true, false, grid.Stocked},
		},
		"by placing": {{time.Hour, false, false, grid.Empty}, {time.Second, true, false, grid.Empty}, {quietFill, true, false, grid.Filling}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStock(t.TempDir())
			for i, step := range steps {
				time.Sleep(step.after)
				if got := s.observe(step.hasPieces, step.busy); got != step.want {
					t.Errorf("%s, step %d: %q, want %q", name, i, got, step.want)
				}
			}
		})
	}
}

func TestAHostWhoseCacheIsStillOpeningIsStocked(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, "segment"), nil, 0o600))
	if got := newStock(dir).observe(false, false); got != grid.Stocked {
		t.Errorf("it is %q", got)
	}
}
