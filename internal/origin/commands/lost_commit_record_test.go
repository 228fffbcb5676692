package commands_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

func TestVerifyRestoresTheRecordOfACommit(t *testing.T) {
	t.Parallel()
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	must.Pass(o, o.Up(t.Context()))
	path, _ := o.image(1)
	o.expect(0, "", "publish", path, "--name", "base")
	must.Get(o.Hosts[0].Attach(t.Context(), "base", "vm"))
	o.expect(0, "", "commit", "vm", "--name", "private", "--data", o.Hosts[0].Data)
	must.Pass(o, o.Origins.Stop())
	store := o.Origins[0].Data
	record := filepath.Join(store, "images", "private.json")

	must.Pass(o, os.Remove(record))
	o.expect(0, "repaired", "verify", "--store", store)
	if bytes.Contains(must.Get(os.ReadFile(record)), []byte("unfinished")) {
		t.Error("a commit that had succeeded came back unfinished")
	}
}
