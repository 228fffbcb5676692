package commands_test

import (
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// The store is like that of an origin which stopped before it heard of the removal.
func TestVerifyPassesADamagedRecordOfANameThatTheFarmHasRemoved(t *testing.T) {
	t.Parallel()
	o, store := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}, filepath.Join(t.TempDir(), "store")
	path, _ := o.image(1)
	o.expect(0, "", "publish", path, "--format", "raw", "--name", "rc", "--store", store, "--origins", "none")
	must.Pass(t, os.WriteFile(filepath.Join(store, "images", "rc.json"), []byte("damaged"), 0o644))
	must.Pass(t, o.Up(t.Context()))
	o.expect(1, "0 versions of its record", "verify", "--store", store)
	o.expect(0, "", "publish", path, "--format", "raw", "--name", "rc")
	o.expect(0, "", "rm", "rc")
	o.expect(0, "0 damaged", "verify", "--store", store)
}
