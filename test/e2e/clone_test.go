package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/node/identity"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// The original says nothing after the copy, so only the machine differs. The test has one machine, and changes host.json's instead.
func TestACloneAtItsStoppedOriginalsAddressReleasesNothingForIt(t *testing.T) {
	o, uri, data := withVM(t, 1)
	identityFile, vm := filepath.Join(o.Hosts[0].Data, "host.json"), filepath.Join(o.Hosts[0].Data, "vms", "vm")
	must.Pass(t, o.Hosts.Stop())
	original := must.Get(statefile.Read[identity.State](vfs.OS, identityFile, 1))
	if original.Machine.Boot == "" {
		t.Fatalf("host.json does not name its machine: %+v", original)
	}
	copied := original
	copied.Machine = identity.Machine{Boot: "another kernel's", Cards: []string{"another machine's"}}
	must.Pass(t, errors.Join(os.Rename(vm, o.path("vm")), statefile.Write(vfs.OS, identityFile, 1, copied)))
	o.start(o.Hosts)
	o.run("rm old")
	o.run("gc", original.ID)

	must.Pass(t, errors.Join(o.Hosts.Stop(), os.Rename(o.path("vm"), vm), statefile.Write(vfs.OS, identityFile, 1, original),
		os.RemoveAll(filepath.Join(o.Hosts[0].Data, "cache"))))
	o.start(o.Hosts)
	expect(t, dial(t, uri), 0, data)
}
