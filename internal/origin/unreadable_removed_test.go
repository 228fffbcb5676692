package origin

import (
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestADamagedRecordOfARemovedImageStopsNoGCAndKeepsItsVMsData(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 1)
		s, record, h := r.origins[0], r.publish("rc", randomImage(1, 1<<20)), r.joined(0)
		must.Pass(t, h.attach(t.Context(), "rc"))
		s.heard("rc")
		must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"rc"}))
		s.stop()
		path := filepath.Join(s.dir, "images", "rc.json")
		must.Pass(t, os.Remove(path), os.WriteFile(path, []byte("damaged"), 0o600))
		s.start()
		if freed := r.collect(originclient.Retention{}).Origins[s.addr].Images; !s.hasData(record) || len(freed) > 0 {
			t.Errorf("gc freed it under its VM, or says that it freed %v", freed)
		}
		if _, err := os.Stat(path); err == nil {
			t.Error("the damaged record is still there")
		}
	})
}
