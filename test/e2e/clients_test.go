package e2e

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/synth"
	"swarmboot/test/must"
)

const (
	mib                = 1 << 20
	holeStart, holeEnd = 20 * mib, 31 * mib
)

// imageWithHole writes a raw image whose size is no multiple of a block.
func imageWithHole(t *testing.T) (path string, data []byte) {
	source, err := synth.Open("gen:64MiB")
	must.Pass(t, err)
	data = make([]byte, 48*mib+512)
	_, err = source.ReadAt(data, 0)
	must.Pass(t, err)
	clear(data[holeStart:holeEnd])
	path = filepath.Join(t.TempDir(), "image.raw")
	must.Pass(t, os.WriteFile(path, data, 0o600))
	return path, data
}

func TestRealClientsThroughASwarm(t *testing.T) {
	t.Parallel()
	path, data := imageWithHole(t)
	r := rigtest.New(t, rig.Config{Hosts: 8, RackSize: 4})
	_, err := r.Publish(t.Context(), "rc", path)
	must.Pass(t, err)
	must.Pass(t, r.Up(t.Context()))
	attach := func(t *testing.T, host int, vm string) string {
		uri, err := r.Hosts[host].Attach(t.Context(), "rc", vm)
		must.Pass(t, err)
		return uri
	}

	t.Run("qemu-img compare", func(t *testing.T) {
		if out := tool(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", path, attach(t, 0, "qemu")); !strings.Contains(out, "identical") {
			t.Error(out)
		}
	})
	t.Run("nbdcopy", func(t *testing.T) {
		copied := filepath.Join(t.TempDir(), "copy")
		tool(t, "nbdcopy", attach(t, 5, "copy"), copied)
		if got, err := os.ReadFile(copied); err != nil || !bytes.Equal(got, data) {
			t.Errorf("the copy differs from the image: %v", err)
		}
		if status, err := r.Hosts[5].Status(t.Context()); err != nil || status.FromPeers <= status.FromOrigins {
			t.Errorf("most bytes should come from peers: %+v, %v", status, err)
		}
	})
	t.Run("nbdinfo --map", func(t *testing.T) {
		type extent struct{ Offset, Length, Type int }
		var got []extent
		must.Pass(t, json.Unmarshal([]byte(tool(t, "nbdinfo", "--map", "--json", attach(t, 2, "map"))), &got))
		want := []extent{{0, holeStart, 0}, {holeStart, holeEnd - holeStart, 3}, {holeEnd, len(data) - holeEnd, 0}}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
	t.Run("fio", func(t *testing.T) {
		out := tool(t, "fio", "--name=verify", "--ioengine=nbd", "--uri="+attach(t, 3, "fio"), "--rw=randrw", "--size=32M",
			"--bsrange=512-128k", "--iodepth=16", "--fsync=32", "--verify=crc32c", "--verify_fatal=1")
		if !strings.Contains(out, "err= 0") {
			t.Error(out)
		}
	})
	t.Run("writes stay with their VM", func(t *testing.T) {
		secret := bytes.Repeat([]byte("only this guest may see this"), 4*mib/28)
		writer := dial(t, attach(t, 1, "writer"))
		must.Pass(t, writer.WriteAt(secret, 512))
		must.Pass(t, writer.Flush())
		expect(t, writer, 512, secret)
		for host := range r.Hosts {
			expect(t, dial(t, attach(t, host, "reader")), 0, data)
		}
		must.Pass(t, r.All().Stop())
		must.Pass(t, filepath.WalkDir(r.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(path, filepath.Join(r.Hosts[1].Data, "vms", "writer")) {
				return err
			}
			contents, err := os.ReadFile(path)
			if bytes.Contains(contents, secret[:28]) {
				t.Errorf("the guest's write reached %s", path)
			}
			return err
		}))
	})
}

func dial(t *testing.T, uri string) *nbd.Client {
	t.Helper()
	client, err := nbd.Dial(t.Context(), uri)
	must.Pass(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// expect reads a range and compares it.
func expect(t *testing.T, disk *nbd.Client, off int64, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	for at := 0; at < len(got); at += 4 * mib {
		must.Pass(t, disk.ReadAt(got[at:min(at+4*mib, len(got))], off+int64(at)))
	}
	if !bytes.Equal(got, want) {
		t.Fatalf("%d bytes at %d read back wrong", len(want), off)
	}
}
