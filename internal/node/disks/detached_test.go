package disks

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/test/must"
)

func TestLastFiguresOutlastALongCutAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detached := openDetached(filepath.Join(t.TempDir(), "detached.json"), nil, slog.Default())
		defer detached.saved.Close()
		for range memory.MostDisks + 1 {
			detached.add(originapi.VM{}, originapi.JobPassed)
		}
		time.Sleep(time.Hour)
		if kept := len(detached.List()); kept != memory.MostDisks {
			t.Errorf("%d are kept", kept)
		}
	})
}

func TestLastFiguresAreSavedWhenADetachReturns(t *testing.T) {
	table := newTable(t)
	must.Get(table.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc"}))
	began := time.Now()
	must.Get(table.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
	waitedInVain := time.Since(began) >= saveTimeout
	if saved := openDetached(table.dir.Path("detached.json"), nil, table.log).List(); len(saved) != 1 && !waitedInVain {
		t.Errorf("the file has %v", saved)
	}
}
