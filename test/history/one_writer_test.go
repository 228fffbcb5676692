package history

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	standin "swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// TestAMountedFileIsItsDisksOnlyWriter has a guest use a file through the kernel's cache, while another program tries the disk's sockets.
// Both have one history, so a read through the cache that misses a socket's write is reported too.
func TestAMountedFileIsItsDisksOnlyWriter(t *testing.T) {
	skipInSoak(t)
	rigtest.NeedRoot(t)
	s := newSetup(t)
	s.hosts = 1
	for _, plant := range []string{"", "ignore-file"} {
		t.Run("plant="+plant, func(t *testing.T) {
			t.Parallel()
			s := s
			s.plant = plant
			f := newFarm(t, s)
			f.release(0)
			f.hosts[0].mountDisk().live()
			if verdict := check.Check(&f.record); plant != "" {
				expectBroken(t, verdict, check.KeptWrites, true)
			} else {
				expectKept(t, verdict, "writes to the sockets of mounted disks", "writes", "reads", "flushed writes that met a power loss")
			}
		})
	}
}

// mountedDisk is a guest whose disk is a file.
type mountedDisk struct {
	*guest
	path, nbd string
}

func (m *machine) mountDisk() mountedDisk {
	d := mountedDisk{guest: m.guestOf(m.farm.newest(), "mounted", "mounted"), path: filepath.Join(m.farm.rig.Dir, "disk")}
	var out result
	must.Pass(m.farm.t, json.Unmarshal([]byte(d.settle("attach", m.farm.newest().name, "--vm", d.vm, "--json", "--file", d.path)), &out))
	d.useFile(d.path, "")
	d.nbd, d.vhostUser, d.readers = out.URI, out.VhostUser, 4
	d.disk.Greedy = true // the random run judges the deadline
	return d
}

func (d mountedDisk) live() {
	m, f := d.host, d.host.farm
	nothing := func() {}
	restarted := func(end func(rig.Group) error) func() {
		return func() { must.Pass(f.t, m.end(end, false), m.start(check.Life{})) }
	}
	for _, fault := range []func(){nothing, restarted(rig.Group.Kill), m.loseAllUnsynced, restarted(rig.Group.Stop)} {
		d.trySockets() // the file is closed
		reader := d.openCached(os.O_RDONLY)
		d.readBack(reader)
		d.trySockets() // only a reader has it open
		d.readBack(reader)

		writer := d.openCached(os.O_RDWR)
		for range 20 {
			d.round(writer, d.plan())
			d.round(reader, d.randomReads(d.readers))
		}
		d.round(writer, []check.Op{{Kind: check.Flush}})
		fault()
		d.trySockets()
		d.readBack(reader)
		slices.Concat(reader, writer).close()
	}
	d.leave()
}

// trySockets sends a write and a zeroing to each socket, and reads the guest's writes there.
func (d mountedDisk) trySockets() {
	f := d.host.farm
	for _, address := range []string{d.nbd, d.vhostUser} {
		dialled := f.now()
		client, err := standin.Dial(f.t.Context(), address)
		must.Pass(f.t, err)
		socket := lines{{client, dialled, !strings.HasPrefix(address, "nbd")}}
		for _, kind := range []check.OpKind{check.Zero, check.Write} {
			d.round(socket, []check.Op{{Kind: kind, First: 8 * d.random.IntN(hotSectors/8), Count: 8, BesideFile: true}})
		}
		d.readBack(socket)
		socket.close()
	}
}

// openCached returns two ways to use the file through the kernel's cache. The second reads from a mapping.
func (d mountedDisk) openCached(flag int) lines {
	dialled := d.host.farm.now()
	open := func() fileDisk {
		return fileDisk{must.Get(os.OpenFile(d.path, flag, 0)), must.Get(os.OpenFile(d.path, flag|unix.O_DSYNC, 0))}
	}
	mapped := mappedDisk{fileDisk: open()}
	mapped.pages = must.Get(unix.Mmap(int(mapped.plain.Fd()), 0, int(mapped.Size()), unix.PROT_READ, unix.MAP_SHARED))
	return lines{{Disk: open(), dialled: dialled}, {Disk: mapped, dialled: dialled}}
}

type mappedDisk struct {
	fileDisk
	pages []byte
}

// ReadAt has the kernel copy from the mapping. A page fault of this process's own would hold up the garbage collector for all tests.
func (d mappedDisk) ReadAt(p []byte, off int64) error {
	into := []unix.Iovec{{Base: &p[0]}}
	into[0].SetLen(len(p))
	_, err := unix.ProcessVMReadv(os.Getpid(), into, []unix.RemoteIovec{{Base: uintptr(unsafe.Pointer(&d.pages[off])), Len: len(p)}}, 0)
	return err
}

func (d mappedDisk) Close() error { return errors.Join(unix.Munmap(d.pages), d.fileDisk.Close()) }
