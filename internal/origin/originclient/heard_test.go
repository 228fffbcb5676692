package originclient

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/originapi"
)

func TestADetachedVMIsRepeatedUntilOneCheckInHasCarriedItLongEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var told heardReports
		report := originapi.Report{Detached: []originapi.VM{{Withdrawn: time.Now()}}}
		for _, checkIn := range []struct{ periods, left int }{{repeats - 1, 1}, {repeats, 1}, {repeats + 1, 0}, {1, 0}} {
			time.Sleep(time.Hour)
			told.checkedIn()
			for range checkIn.periods {
				time.Sleep(reportPeriod)
				told.tick()
			}
			if left := len(told.unheard(report).Detached); left != checkIn.left {
				t.Errorf("after a check-in of %d periods, %d are left", checkIn.periods, left)
			}
		}
	})
}
