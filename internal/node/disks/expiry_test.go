package disks

import (
	"context"
	"math"
	"testing"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

func TestALongCommandHoldsUpOnlyItsOwnDisksEnd(t *testing.T) {
	table := newTable(t)
	must.Get(table.Attach(t.Context(), nodeapi.Attach{VM: "held", Image: "rc", Lifetime: ttl(3600)}))
	must.Get(withVM(t.Context(), table, "held", func(_ context.Context, v *vm) (*vm, error) {
		record := v.record
		record.TTL = time.Nanosecond
		must.Get(table.adopt(v, record))
		for _, other := range []string{"first", "second"} {
			must.Get(table.Attach(t.Context(), nodeapi.Attach{VM: other, Image: "rc", Lifetime: ttl(0.001)}))
			eventually(t, other+" expires", func() bool { return !table.has(other) })
		}
		return v, nil
	}))
	eventually(t, "the held disk expires", func() bool { return !table.has("held") })
}

func TestAJobThatIsOutOfSightEndsOnlyAfterTheDelay(t *testing.T) {
	table := newTable(t)
	job := process.ID{PID: math.MaxInt32, Boot: process.Boot(), Namespace: process.Namespace() + 1} // no process has that PID here
	must.Get(table.Attach(nodeapi.WithCaller(t.Context(), nodeapi.Caller{Process: job}), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}))
	for age, want := range map[time.Duration]bool{clients.DoubtDelay - time.Hour: false, clients.DoubtDelay + time.Hour: true} {
		if run := (&Table{config: Config{Started: time.Now().Add(-age)}}); run.jobEnded(table.vmNamed("vm")) != want {
			t.Errorf("%v after the node's start, the job has ended: %v", age, !want)
		}
	}
}
