package dashboard

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"swarmboot/internal/origin/originapi"
)

func TestNoFigureInAReportBreaksTheView(t *testing.T) {
	odd := []int64{0, 1, -1, int64(time.Minute), -int64(time.Minute), math.MaxInt64, math.MinInt64}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		watching(t, 2, func(f *fixture) {
			f.publish("rc")
			for range 10 {
				report := booted("vm", time.Duration(odd[random.IntN(len(odd))]), 0)
				for _, field := range reflect.ValueOf(&report.VMs[0]).Elem().Fields() {
					if field.CanInt() {
						field.SetInt(odd[random.IntN(len(odd))])
					} else if field.Kind() == reflect.Bool {
						field.SetBool(random.IntN(4) == 0)
					}
				}
				f.report(random.IntN(2), report)
				for _, vm := range f.watcher.View(originapi.WatchQuery{}).Images[0].Slowest {
					if vm.Boot <= 0 {
						t.Errorf("a boot took %v", vm.Boot)
					}
				}
			}
		})
	}
}

func TestASnapshotsEndedVMsDoNotChange(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		left := []originapi.VM{{Name: "job", Attached: time.Now(), Withdrawn: time.Now()}}
		late := originapi.Report{Dated: time.Now(), Detached: left}
		time.Sleep(time.Minute)
		f.report(0, late)
		_, vms, _ := f.watcher.snapshot(originapi.WatchQuery{}, f.key)
		was := vms[0].EndedAt
		f.report(0, originapi.Report{Dated: time.Now(), Detached: left})
		f.expect("its end", vms[0].EndedAt, was)
	})
}
