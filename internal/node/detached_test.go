package node

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/originapi"
)

func TestLastFiguresOutlastALongCutAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detached detachedVMs
		for range maxVMs + 1 {
			detached.add(originapi.VM{}, originapi.JobPassed)
		}
		time.Sleep(time.Hour)
		if kept := len(detached.list()); kept != maxVMs {
			t.Errorf("%d are kept", kept)
		}
	})
}
