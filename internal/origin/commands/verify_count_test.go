package commands_test

import (
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

func TestVerifyCountsEveryImageThatItReports(t *testing.T) {
	t.Parallel()
	o, store := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}, filepath.Join(t.TempDir(), "store")
	for seed, name := range []string{"sound", "damaged"} {
		path, _ := o.image(byte(seed))
		o.expect(0, "", "publish", path, "--format", "raw", "--name", name, "--store", store, "--origins", "none")
	}
	must.Pass(t, os.WriteFile(filepath.Join(store, "images", "damaged.json"), []byte("damaged"), 0o644))
	o.expect(75, "checked 2 images: 1 damaged", "verify", "--store", store) // no origin answers to repair it
}
