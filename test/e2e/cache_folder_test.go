package e2e

import (
	"bytes"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/swarm/cache"
	"swarmboot/test/must"
)

func TestADeletedCacheGivesItsRoomToGuests(t *testing.T) {
	t.Parallel()
	rigtest.NeedRoot(t)
	o := newOperator(t, 1)
	data := o.Hosts[0].Data
	must.Pass(t, os.MkdirAll(data, 0o700), syscall.Mount("none", data, "tmpfs", 0, "size=64m"))
	t.Cleanup(func() { must.Pass(t, syscall.Unmount(data, syscall.MNT_DETACH)) })
	image := make([]byte, 32*mib)
	must.Get(rand.Read(image))
	o.write("rc.raw", image)
	o.up().run("publish rc.raw --name rc --format raw")
	guest := dial(t, o.run("attach rc --vm guest --size 64MiB"))
	expect(t, guest, 0, image[:16*mib])
	expect(t, guest, 16*mib, image[16*mib:])
	o.until("the cache is written", func() bool { return runJSON[struct{ Cache cache.Stats }](o, "status").Cache.Bytes >= 32*mib })
	must.Pass(t, os.RemoveAll(filepath.Join(data, "cache")))
	for at := int64(0); at < 50*mib; at += mib {
		must.Pass(t, guest.WriteAt(bytes.Repeat([]byte{1}, mib), at))
	}
}

func TestAHostThatIsWarmedAfterItsCacheWasDeletedHoldsTheImage(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.publish("rc", "gen:16MiB")
	o.run("warm rc --farm --wait")
	must.Pass(t, os.RemoveAll(filepath.Join(o.Hosts[0].Data, "cache")))
	o.run("warm rc --farm --wait")
	must.Pass(t, o.All().Stop())
	o.Hosts[0].Flags = append(o.Hosts[0].Flags, "--read-patience=1s")
	must.Pass(t, o.Hosts.Start(), o.Hosts.Await(t.Context(), 1))
	expect(t, dial(t, o.run("attach rc --vm guest --stale-ok")), 0, data)
}

func TestAHungCacheFolderHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	rigtest.NeedRoot(t)
	tool(t, "nbdfuse", "--version")
	o := newOperator(t, 1)
	folder := filepath.Join(o.Hosts[0].Data, "cache")
	o.write("backing", make([]byte, mib))
	must.Pass(t, os.MkdirAll(folder, 0o700))
	fuse := exec.Command("nbdfuse", "-P", o.path("mounted"), folder, "--socket-activation", "qemu-nbd", "-f", "raw", o.path("backing"))
	must.Pass(t, fuse.Start())
	t.Cleanup(func() {
		must.Pass(t, fuse.Process.Kill(), syscall.Unmount(folder, syscall.MNT_DETACH))
		_ = fuse.Wait()
	})
	o.until("the folder is mounted", func() bool { _, err := os.Stat(o.path("mounted")); return err == nil })
	o.up().publish("rc", "gen:16MiB")
	guest := dial(t, o.run("attach rc --vm guest"))
	must.Pass(t, fuse.Process.Signal(syscall.SIGSTOP))
	time.Sleep(2 * time.Second) // the kernel remembers the folder's attributes for a second
	written := make(chan error, 1)
	go func() { written <- guest.WriteAt(bytes.Repeat([]byte{1}, 4096), 0) }()
	select {
	case err := <-written:
		must.Pass(t, err)
	case <-time.After(30 * time.Second):
		t.Error("a write to a sound disk waits for the cache's")
	}
}
