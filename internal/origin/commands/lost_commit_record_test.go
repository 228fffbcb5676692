package commands_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestVerifyRestoresOnlyACommitThatHadARecord(t *testing.T) {
	t.Parallel()
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	must.Pass(o, o.Up(t.Context()))
	path, _ := o.image(1)
	o.expect(0, "", "publish", path, "--name", "base")
	must.Get(o.Hosts[0].Attach(t.Context(), "base", "vm"))
	o.expect(0, "", "commit", "vm", "--name", "private", "--data", o.Hosts[0].Data)
	must.Pass(o, o.Origins.Stop())
	store := o.Origins[0].Data
	record, names := filepath.Join(store, "images", "private.json"), filepath.Join(store, "catalog.json")

	must.Pass(o, os.Remove(record))
	o.expect(0, "repaired", "verify", "--store", store)
	if bytes.Contains(must.Get(os.ReadFile(record)), []byte("unfinished")) {
		t.Error("a commit that had succeeded came back unfinished")
	}

	// This is what the third release left of a commit that was killed between its name and its record.
	facts := must.Get(statefile.Read[catalog.Facts](vfs.OS, names, 1))
	facts.Names["private"] = catalog.Name{Seq: facts.Names["private"].Seq, Records: facts.Names["private"].Records}
	must.Pass(o, statefile.Write(vfs.OS, names, 1, facts), os.Remove(record))
	o.expect(1, "private seems to have failed", "verify", "--store", store)
	if _, err := os.Stat(record); err == nil {
		t.Error("verify gave a failed commit a record, so any host can attach it")
	}
}
