package commands_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/originapi"
	"swarmboot/test/must"
)

// The store is like that of an origin which stopped before it heard of the removal.
func TestVerifyPassesARemovedImageOnlyOnceTheFarmKeepsNoneOfIt(t *testing.T) {
	t.Parallel()
	o, store := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}, filepath.Join(t.TempDir(), "store")
	path, _ := o.image(1)
	o.expect(0, "", "publish", path, "--format", "raw", "--name", "rc", "--store", store, "--origins", "none")
	must.Pass(t, os.WriteFile(filepath.Join(store, "images", "rc.json"), []byte("damaged"), 0o644))
	must.Pass(t, o.Up(t.Context()))
	o.expect(1, "0 versions of its record", "verify", "--store", store)
	o.expect(0, "", "publish", path, "--format", "raw", "--name", "rc")
	o.expect(0, "", "attach", "rc", "--vm", "vm", "--data", o.Hosts[0].Data)
	o.expect(0, "", "rm", "rc")
	packs := must.Get(filepath.Glob(filepath.Join(store, "packs", "*.pack")))
	must.Pass(t, os.Remove(packs[0]))
	o.expect(0, "repaired\nchecked 1 image: 1 damaged", "verify", "--store", store)
	o.expect(0, "checked 1 image: 0 damaged", "verify", "--store", store, "--origins", "none")

	o.expect(0, "", "detach", "vm", "--data", o.Hosts[0].Data)
	record := filepath.Join(store, "images", "rc.json")
	timeout.Until(t, "verify passes the freed image", func() bool {
		o.expect(0, "", "gc", "--grace", "0")
		must.Pass(t, os.Remove(record), os.WriteFile(record, []byte("damaged"), 0o644))
		stdout, _, code := o.run("verify", "--store", store)
		return code == 0 && strings.Contains(stdout, "0 damaged")
	})
}

// The store is like one that an early publish has left unfinished.
func TestVerifyDoesNotTakeAnUnrecordedImageUnderAVMForARemovedOne(t *testing.T) {
	t.Parallel()
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	must.Pass(t, o.Up(t.Context()))
	path, _ := o.image(1)
	o.expect(0, "", "publish", path, "--name", "rc")
	o.expect(0, "", "attach", "rc", "--vm", "vm", "--data", o.Hosts[0].Data)
	o.expect(0, "", "gc") // which puts the host's use in the log
	store := o.Origins[0].Data
	packs := must.Get(filepath.Glob(filepath.Join(store, "packs", "*.pack")))
	must.Pass(t, o.Origins.Kill(), os.Remove(packs[0]), os.Remove(filepath.Join(store, "images", "rc.json")))
	o.expect(1, "checked 1 image: 1 damaged", "verify", "--store", store, "--origins", "none")
}

// The store is that of a new origin which was stopped before it had copied a removed image, and before it heard of any later gc.
func TestVerifyOwesARemovedImageOnlyWhileTheFarmKeepsIt(t *testing.T) {
	t.Parallel()
	o, store := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}, filepath.Join(t.TempDir(), "store")
	must.Pass(t, o.Up(t.Context()))
	path, _ := o.image(1)
	o.expect(0, "", "publish", path, "--name", "rc")
	o.expect(0, "", "attach", "rc", "--vm", "vm", "--data", o.Hosts[0].Data)
	o.expect(0, "", "rm", "rc")
	o.expect(0, "still in use", "gc") // which puts the host's use in the log
	// The origins would mend the image from the host.
	must.Pass(t, o.Hosts.Stop())
	must.Pass(t, o.Origins.Stop(), os.CopyFS(store, os.DirFS(o.Origins[0].Data)), os.Remove(filepath.Join(store, "images", "rc.json")))
	movePacks := func(from, to string) {
		must.Pass(t, os.MkdirAll(filepath.Join(to, "packs"), 0o700))
		for _, pack := range must.Get(os.ReadDir(filepath.Join(from, "packs"))) {
			must.Pass(t, os.Rename(filepath.Join(from, "packs", pack.Name()), filepath.Join(to, "packs", pack.Name())))
		}
	}
	for _, dir := range []string{store, o.Origins[0].Data, o.Origins[1].Data} {
		movePacks(dir, dir+".aside")
	}
	must.Pass(t, o.Origins.Start())
	o.await("the origins answer", func([]originapi.Listing) bool { return true })
	o.expect(1, "cannot repair rc, which is removed", "verify", "--store", store)

	must.Pass(t, o.Origins.Stop())
	for _, origin := range o.Origins {
		movePacks(origin.Data+".aside", origin.Data)
	}
	must.Pass(t, o.Up(t.Context()))
	o.expect(0, "", "detach", "vm", "--data", o.Hosts[0].Data)
	timeout.Until(t, "gc frees the image", func() bool {
		stdout, _, _ := o.run("gc", "--json", "--grace", "0")
		return strings.Contains(stdout, `"images":["rc"]`)
	})
	o.expect(1, "cannot repair rc, which is removed", "verify", "--store", store, "--origins", "none")
	must.Pass(t, o.Origins[:1].Kill())
	o.expect(0, "0 damaged", "verify", "--store", store)
}
