package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
)

func (f *farm) attach(m *rig.Machine, vm string) *nbd.Client {
	f.t.Helper()
	uri, err := m.Attach(f.t.Context(), f.name, vm)
	f.must(err)
	disk, err := nbd.Dial(f.t.Context(), uri)
	f.must(err)
	f.t.Cleanup(func() { disk.Close() })
	return disk
}

// compare reads whole mebibytes of a disk, which must be the image's.
func (f *farm) compare(disk *nbd.Client, from, to int64) error {
	got, want := make([]byte, mib), make([]byte, mib)
	for at := from; at < to; at += mib {
		_, err := f.source.ReadAt(want, at)
		if err = errors.Join(err, disk.ReadAt(got, at)); err != nil {
			return err
		} else if !bytes.Equal(got, want) {
			return fmt.Errorf("wrong bytes at %d", at)
		}
	}
	return nil
}

func TestBothOriginsAreGone(t *testing.T) {
	const held, cold, wait = 16 * mib, 100 * mib, 2 * time.Second
	f := stormFarm(t, rig.Config{NodeFlags: []string{noFill, fmt.Sprint("--read-patience=", wait)}})
	f.up()
	for _, m := range f.Hosts {
		f.attach(m, "early")
	}
	f.boot(f.Hosts[:1], scan(held))
	f.must(f.Origins.Kill())

	last := f.Hosts[len(f.Hosts)-1]
	// A node starts without origins, from what it has saved in the background.
	f.until("the roster is saved", exists(last.Data, "roster.json"))
	f.until("the image's name is saved", exists(last.Data, "images.json"))
	f.must(last.Only().Restart())
	f.await(last.Only(), len(f.Hosts))
	f.bootStale(f.Hosts, scan(held))

	disk := f.attach(last, "early")
	for range 2 { // a failed fetch leaves nothing that the next read takes for data
		began, failed := time.Now(), make(chan error, 1)
		go func() { failed <- f.compare(disk, cold, cold+mib) }()
		f.until("status names what the read waits for", func() bool { return len(f.status(last).Waiting) > 0 })
		if err, took := <-failed, time.Since(began); !errors.Is(err, nbd.EIO) || took < wait || took > 2*wait {
			t.Errorf("after %v the read gave %v; want EIO after %v", took, err, wait)
		}
	}
	if !strings.Contains(last.Log(), "no host or origin supplied") {
		t.Error("the log does not say why")
	}

	f.must(f.Origins.Start())
	f.until("the disk recovers", func() bool {
		err := f.compare(disk, cold, cold+mib)
		if !errors.Is(err, nbd.EIO) {
			f.must(err)
		}
		return err == nil
	})
}

func TestOneBadImageStopsNothingElse(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "gen:16MiB,seed=7", rig.Config{Hosts: 2})
	badPacks, err := filepath.Glob(filepath.Join(f.Dir, "origin?", "packs", "*"))
	f.must(err)
	f.up()
	f.attach(f.Hosts[0], "doomed")
	f.release("good", stormImage)
	f.must(f.All().Kill(), f.Hosts.Wipe())
	for _, pack := range badPacks {
		f.must(os.Truncate(pack, 100))
	}
	for _, origin := range f.Origins {
		f.must(os.WriteFile(filepath.Join(origin.Data, "images", "garbled.json"), []byte("{"), 0o600))
	}
	f.up()
	f.boot(f.Hosts, f.boots(stormScale, 0))
}

func TestAbruptDisconnectsLeakNothingAndLogNothing(t *testing.T) {
	t.Parallel()
	f := newFarm(t, stormImage, rig.Config{Hosts: 1, NodeFlags: []string{noFill}})
	host := f.Hosts[0]
	f.up()
	f.must(f.compare(f.attach(host, "vm"), 0, 128*mib))
	descriptors := func() int {
		f.until("the cache is written out", func() bool { return f.status(host).Cache.Buffered == 0 })
		usage, err := host.Usage()
		f.must(err)
		return usage.Descriptors
	}
	before, log, socket := descriptors(), host.Log(), f.status(host).VMs[0].Socket

	// The client's flags, NBD_OPT_EXPORT_NAME, a read of 32 MiB, and the start of a write.
	request := func(command string) string {
		return "\x25\x60\x95\x13\x00\x00\x00" + command + strings.Repeat("\x00", 16) + "\x02\x00\x00\x00"
	}
	session := "\x00\x00\x00\x03" + "IHAVEOPT\x00\x00\x00\x01\x00\x00\x00\x02vm" + request("\x00") + request("\x01") + "half"
	for cut := range len(session) + 1 {
		conn, err := net.Dial("unix", socket)
		f.must(err)
		_, err = io.WriteString(conn, session[:cut])
		f.must(err)
		_, err = io.ReadFull(conn, make([]byte, 18+10*min(1, cut/22))) // the greeting, and the export once it is named
		f.must(err, conn.Close())
		peer, err := net.Dial("tcp", host.Addr)
		f.must(err)
		f.must(peer.Close())
	}
	f.until("the clients are gone", func() bool { return f.status(host).VMs[0].Clients == 1 })
	f.until("the descriptors are closed", func() bool { return descriptors() <= before+2 }) // a status call's own come and go
	f.must(f.compare(f.attach(host, "vm"), 0, 32*mib))
	if added := strings.TrimPrefix(host.Log(), log); strings.Contains(added, "level=WARN") || strings.Contains(added, "level=ERROR") {
		t.Errorf("the log gained:\n%s", added)
	}
}
