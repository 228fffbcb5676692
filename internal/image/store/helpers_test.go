package store

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// open makes packs of about four test pieces.
func open(t testing.TB, disk vfs.FS, dir string) *Store {
	t.Helper()
	s, err := Open(disk, dir)
	must.Pass(t, err)
	s.packBytes = 4000
	t.Cleanup(func() { s.Close() })
	return s
}

type testImage struct {
	Record
	pieces [][]byte // stored; the root page is last
}

// newImage is made of the numbered pieces from, from+step, ... below to.
func newImage(name string, from, to, step int) testImage {
	m := testImage{Record: Record{Name: name, Published: time.Now().UTC()}}
	builder := index.NewBuilder(func(_ piece.Name, stored []byte) error { m.pieces = append(m.pieces, stored); return nil })
	for n := from; n < to; n += step {
		stored := piece.Raw.Encode(nil, bytes.Repeat(fmt.Appendf(nil, "%010d", n), 100))
		m.pieces = append(m.pieces, stored)
		_ = builder.Add(index.Entry{Offset: m.Size, Length: piece.BlockSize, Ref: piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}})
		m.Size += piece.BlockSize
	}
	m.Digest, _ = builder.Finish(m.Size)
	return m
}

// upload commits the pieces that the store lacks.
func (m testImage) upload(s *Store) error {
	w, err := s.NewWriter()
	if err != nil {
		return err
	}
	defer w.Abort()
	for _, stored := range m.pieces {
		if !s.Has(piece.Sum(stored)) {
			if err := w.Add(piece.Sum(stored), stored); err != nil {
				return err
			}
		}
	}
	return w.Commit()
}

func (m testImage) publish(s *Store) error {
	if err := m.upload(s); err != nil {
		return err
	}
	return s.Bind(m.Record)
}

func (m testImage) mustBeReadable(t testing.TB, s *Store) {
	t.Helper()
	for _, stored := range m.pieces {
		if got, err := s.Read(piece.Sum(stored)); err != nil || !bytes.Equal(got, stored) {
			t.Fatalf("image %s: %v", m.Name, err)
		}
	}
}

func (m testImage) mustBeWhole(t testing.TB, s *Store) {
	t.Helper()
	if r, err := s.Image(m.Name); err != nil || r.Digest != m.Digest {
		t.Fatalf("image %s: %+v, %v", m.Name, r, err)
	}
	m.mustBeReadable(t, s)
}

// flip damages the first copy of a piece.
func flip(t *testing.T, s *Store, stored []byte) {
	t.Helper()
	table := s.recent()
	at := must.Get(table.find(keyOf(piece.Sum(stored))))[0]
	file, err := s.fs.OpenFile(table.packs[at.pack].path, os.O_WRONLY, 0)
	must.Pass(t, err)
	_, err = file.WriteAt([]byte{^stored[5]}, int64(at.offset)+5)
	must.Pass(t, err, file.Sync(), file.Close())
}

func mustList(t testing.TB, s *Store, folder string) []string {
	t.Helper()
	names, err := s.list(folder)
	must.Pass(t, err)
	return names
}

func packBytes(t testing.TB, s *Store) (total int64) {
	t.Helper()
	for _, name := range mustList(t, s, packsDir) {
		info, err := s.fs.Stat(s.path(packsDir, name))
		must.Pass(t, err)
		total += info.Size()
	}
	return total
}

func rewrite(t testing.TB, s *Store, path string, change func([]byte) []byte) {
	t.Helper()
	data, err := vfs.ReadFile(s.fs, path)
	must.Pass(t, err, vfs.ReplaceFile(s.fs, path, change(data), 0o666))
}
