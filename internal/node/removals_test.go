package node

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/snapshot"
)

func (f *testFarm) operator() *originclient.Client {
	client := must.Get(originclient.NewClient([]string{f.addr}, f.keys, keys.Publisher))
	f.Cleanup(client.Close)
	return client
}

// collect gives the trash no grace, so only the hosts' claims keep an image.
func (f *testFarm) collect() (freed []string) {
	return must.Get(f.operator().Collect(f.Context(), originclient.Retention{Grace: new(time.Duration(0))})).Origins[f.addr].Images
}

// remembering returns a host that knows "rc" and has no VM.
func (f *testFarm) remembering() *host {
	h, operator := f.newHost(), f.operator()
	h.attach("first", "rc")
	must.Get(h.Detach(f.Context(), nodeapi.Detach{VM: "first"}))
	eventually(f.T, "a pulse", func() bool {
		return len(must.Get(operator.List(f.Context())).Images[0].Hosts) == 0
	})
	return h
}

func TestARemovedNameComesBackNeitherFromMemoryNorFromAnOldDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		backup := t.TempDir()
		f.stopOrigin() // or a file could vanish under the copy
		must.Do(os.CopyFS(backup, os.DirFS(f.store)))
		must.Do(snapshot.Disguise(backup))
		f.startOrigin()
		h := f.remembering()
		must.Get(f.operator().Remove(t.Context(), []string{"rc"}))
		if held := must.Get(f.operator().Collect(t.Context(), originclient.Retention{})).Trash; len(held) != 1 {
			t.Fatalf("the origin has started since the image was published, and the trash holds %v", held)
		}
		if freed := f.collect(); !slices.Equal(freed, []string{"rc"}) {
			t.Fatalf("gc freed %v, though the only host is up", freed)
		}
		f.stopOrigin()
		h.restart()
		_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", StaleOK: true})
		wantError(t, err, "removed")
		f.store = backup
		f.startOrigin()
		_, err = h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", StaleOK: true})
		wantError(t, err, "removed")
	})
}

func TestGCSparesWhatAHostThatIsCutOffCanAttach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.remembering()
		f.stopOrigin()
		disk := h.attachStale("vm", "rc")
		must.Do(h.node.Close())

		f.startOrigin()
		must.Get(f.operator().Remove(t.Context(), []string{"rc"}))
		if freed := f.collect(); len(freed) > 0 {
			t.Errorf("gc freed %v", freed)
		}
		h.start()
		if freed := f.collect(); len(freed) > 0 {
			t.Errorf("once the host was back, gc freed %v", freed)
		}
		f.expect(disk, f.image)
	})
}

func TestADiskWhoseImageIsGoneIsRefusedUntilTheSameBytesArePublished(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, operator := f.newHost(), f.operator()
		f.scribble(h.attach("vm", "rc"))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		addr := h.node.self.Load().Addr
		h.kill()
		must.Get(operator.Remove(t.Context(), []string{"rc"}))
		eventually(t, "the host is forgotten", func() bool {
			was, err := operator.Forget(t.Context(), addr, true)
			return err == nil && was.Host
		})
		if freed := f.collect(); !slices.Equal(freed, []string{"rc"}) {
			t.Fatalf("gc freed %v", freed)
		}
		h.start()
		eventually(t, "the host hears of the removal", func() bool { return slices.Contains(h.node.resolver.identity.State().Removed, "rc") })
		eventually(t, "the disk is refused", func() bool {
			_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true})
			return err != nil && strings.Contains(err.Error(), "publish the same bytes")
		})
		f.publish("again", "", f.image)
		must.Get(h.commit(h.resume("vm").VM, "next", f.store, leaveAlone))
	})
}
