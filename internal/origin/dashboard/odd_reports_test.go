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
