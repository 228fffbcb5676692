package export

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// image is a published image in memory.
type image struct {
	Config
	pieces map[piece.Name][]byte
	isData map[piece.Name]bool
	onData func(piece.Need) error
}

func (m *image) Get(_ context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	if m.isData[ref.Name] {
		return m.pieces[ref.Name], m.onData(need)
	}
	return m.pieces[ref.Name], nil
}

// newImage has data in the given ranges. It also writes the same disk to a file, whose path it returns.
func newImage(t *testing.T, size int64, data ...index.Range) (*image, string) {
	m := &image{pieces: map[piece.Name][]byte{}, isData: map[piece.Name]bool{}, onData: func(piece.Need) error { return nil }}
	builder := index.NewBuilder(func(name piece.Name, stored []byte) error {
		m.pieces[name] = stored
		return nil
	})
	raw := must.Get(os.Create(filepath.Join(t.TempDir(), "disk")))
	for i, r := range data {
		plain := bytes.Repeat([]byte{byte(i%255 + 1)}, int(r.Length))
		stored := piece.Zstd.Encode(nil, plain)
		ref := piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}
		m.pieces[ref.Name], m.isData[ref.Name] = stored, true
		must.Get(raw.WriteAt(plain, r.Offset))
		must.Pass(t, builder.Add(index.Entry{Offset: r.Offset, Length: uint32(r.Length), Ref: ref}))
	}
	must.Pass(t, raw.Truncate(size), raw.Close())
	m.Config = Config{Source: m, Digest: must.Get(builder.Finish(size)), Size: size, Path: filepath.Join(t.TempDir(), "out"), Progress: func(_, _ int64) {}}
	return m, raw.Name()
}

func qemuImg(t *testing.T, args ...string) {
	t.Helper()
	if _, err := exec.LookPath("qemu-img"); err != nil {
		rigtest.SkipOutsideCI(t, "this test needs qemu-img")
	}
	if out, err := exec.CommandContext(t.Context(), "qemu-img", args...).CombinedOutput(); err != nil {
		t.Errorf("qemu-img %s: %v\n%s", args, err, out)
	}
}

func at(offset, length int64) index.Range { return index.Range{Offset: offset, Length: length} }

func TestQEMUReadsTheSameDisk(t *testing.T) {
	const block, table = piece.BlockSize, perTable * cluster
	var scattered []index.Range
	for i := range int64(3000) { // more than one page of the index
		scattered = append(scattered, at(i*5*block, (1+i%5)*block))
	}
	for name, disk := range map[string]struct {
		size int64
		data []index.Range
	}{
		"nothing but a hole": {1 << 30, nil},
		"part of a sector":   {block + 700, []index.Range{at(0, block+700)}},
		"shared clusters":    {1 << 20, []index.Range{at(block, block), at(3*block, cluster), at(cluster+4*block, block), at(2*cluster, piece.MaxPlain), at(9*cluster, block)}},
		"across L2 tables":   {1 << 40, []index.Range{at(table-block, 2*block), at(5*table, block), at(1<<40-block, block)}},
		"many small pieces":  {64 << 20, scattered},
	} {
		for _, format := range []Format{Raw, QCOW2} {
			t.Run(name+" as "+string(format), func(t *testing.T) {
				m, want := newImage(t, disk.size, disk.data...)
				m.Format = format
				m.onData = func(need piece.Need) error {
					if need.Urgency != piece.Idle {
						t.Errorf("a piece was asked for at urgency %d, which does not yield to a storm", need.Urgency)
					}
					return nil
				}
				data := must.Get(Write(t.Context(), m.Config))
				if used := must.Get(os.Stat(m.Path)).Sys().(*syscall.Stat_t).Blocks * 512; used > 2*data+16<<20 {
					t.Errorf("%d bytes of data take %d", data, used)
				}
				qemuImg(t, "compare", "-f", "raw", "-F", string(format), want, m.Path)
				if format == QCOW2 {
					qemuImg(t, "check", "-f", "qcow2", m.Path)
				} else if got := must.Get(os.Stat(m.Path)).Size(); got != disk.size {
					t.Errorf("the file has %d bytes, want %d", got, disk.size)
				}
			})
		}
	}
}

// The data is left as holes, so that files of gigabytes cost nothing.
func TestRefcountBlocksCountThemselves(t *testing.T) {
	for clusters := int64(perBlock - 10); clusters <= perBlock-5; clusters++ {
		file, layout := must.Get(os.Create(filepath.Join(t.TempDir(), "out"))), new(qcow2Layout)
		layout.place(0, clusters*cluster)
		must.Pass(t, layout.finish(file, 4<<30), file.Close())
		qemuImg(t, "check", "-f", "qcow2", file.Name())
	}
}

func TestAFailedExportLeavesNothing(t *testing.T) {
	m, _ := newImage(t, 1<<20, at(0, 4096), at(8192, 4096))
	lost := errors.New("lost")
	m.onData = func(piece.Need) error {
		if CheckFree(m.Path) != nil {
			t.Error("the file has its name before it is whole")
		}
		return lost
	}
	if _, err := Write(t.Context(), m.Config); !errors.Is(err, lost) {
		t.Errorf("got %v", err)
	}
	if left := must.Get(os.ReadDir(filepath.Dir(m.Path))); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAFileThatAppearsMeanwhileIsKept(t *testing.T) {
	m, _ := newImage(t, 1<<20, at(0, 4096))
	m.onData = func(piece.Need) error { return os.WriteFile(m.Path, []byte("mine"), 0o600) }
	if _, err := Write(t.Context(), m.Config); err == nil || !strings.Contains(err.Error(), "never overwritten") {
		t.Errorf("got %v", err)
	}
	if left := must.Get(os.ReadDir(filepath.Dir(m.Path))); len(left) != 1 || string(must.Get(os.ReadFile(m.Path))) != "mine" {
		t.Errorf("%v is left, or the file has changed", left)
	}
}
