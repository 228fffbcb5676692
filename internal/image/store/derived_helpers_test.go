package store

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// tinyLimits make a store of a few dozen pieces save runs and sections, and read them from the disk.
var tinyLimits = limits{saveRows: 6, spillRows: 40, residentRows: 8, guardedRows: 10, leastLeaves: 1, leaves: 2}

func tryKept(disk vfs.FS) (*Store, error) {
	s, err := openWith(disk, "store", tinyLimits, true)
	if err == nil {
		s.packBytes = 800
	}
	return s, err
}

// openKept makes packs of about eight of newLeafyImage's pieces.
func openKept(t testing.TB, disk vfs.FS) *Store {
	t.Helper()
	s, err := tryKept(disk)
	must.Pass(t, err)
	return s
}

const leafPieces = 3

// newLeafyImage has the numbered pieces, and a leaf for every three of them.
func newLeafyImage(name string, numbers ...int) testImage {
	m := testImage{Record: Record{Name: name, Published: time.Now().UTC()}}
	newBuilder := func() *index.Builder {
		return index.NewBuilder(func(_ piece.Name, stored []byte) error { m.pieces = append(m.pieces, stored); return nil })
	}
	var leaves []index.Reusable
	for some := range slices.Chunk(numbers, leafPieces) {
		leaf, length := newBuilder(), int64(0)
		for _, n := range some {
			stored := piece.Raw.Encode(nil, bytes.Repeat(fmt.Appendf(nil, "%010d", n), 10))
			m.pieces = append(m.pieces, stored)
			_ = leaf.Add(index.Entry{Offset: length, Length: piece.BlockSize, Ref: piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}})
			length += piece.BlockSize
		}
		ref := piece.Ref{Name: must.Get(leaf.Finish(length)), Size: uint32(len(m.pieces[len(m.pieces)-1]))}
		leaves, m.Size = append(leaves, index.Reusable{Range: index.Range{Offset: m.Size, Length: length}, Ref: ref, Leaf: true}), m.Size+length
	}
	root := newBuilder()
	root.Reuse(leaves)
	m.Digest = must.Get(root.Finish(m.Size))
	return m
}

func numbers(from, to, step int) (all []int) {
	for n := from; n < to; n += step {
		all = append(all, n)
	}
	return all
}

// settle does what an origin does after a start.
func settle(s *Store) error {
	images, err := s.Images()
	for _, r := range images {
		if missing, err := s.Missing(context.Background(), r); err != nil {
			return err
		} else if len(missing) > 0 {
			return fmt.Errorf("image %s is %w", r.Name, ErrIncomplete)
		}
	}
	if err != nil {
		return err
	}
	return s.Tidy(context.Background())
}

// halfRemovedAndSaved is halfRemoved with runs and sections on the disk.
func halfRemovedAndSaved(t *testing.T, disk vfs.FS) (s *Store, removed, kept testImage) {
	s, removed, kept = openKept(t, disk), newLeafyImage("a", numbers(0, 24, 1)...), newLeafyImage("b", numbers(0, 24, 2)...)
	must.Pass(t, removed.publish(s), kept.publish(s), s.Remove("a"), settle(s))
	if len(mustList(t, s, tableDir)) < 2 || len(mustList(t, s, usesDir)) < 2 {
		t.Fatalf("the store has saved only %v", derivedFiles(t, disk))
	}
	return s, removed, kept
}

// derivedFiles lists the runs, the stamps and the sections.
func derivedFiles(t testing.TB, disk vfs.FS) (paths []string) {
	s := &Store{fs: disk, dir: "store"}
	for _, folder := range []string{tableDir, usesDir} {
		for _, name := range mustList(t, s, folder) {
			paths = append(paths, s.path(folder, name))
		}
	}
	return paths
}

// overwrite changes a file in place, so that a Store which has it open sees that.
func overwrite(t testing.TB, disk vfs.FS, path string, data []byte) {
	file := must.Get(disk.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666))
	must.Get(file.WriteAt(data, 0))
	must.Pass(t, file.Sync(), file.Close())
}

// bare opens a copy of a store without what is derived, as an earlier release sees it.
func bare(t testing.TB, disk *crashfs.FS) *Store {
	disk = disk.Kill()
	must.Pass(t, disk.RemoveAll("store/"+tableDir), disk.RemoveAll("store/"+usesDir))
	return open(t, disk, "store")
}

// countReads returns how often the packs, or their folder, are read in one way during some work.
func countReads(disk *crashfs.FS, kind crashfs.Kind, work func()) (count int) {
	var mu sync.Mutex
	disk.SetHook(func(op crashfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == kind && strings.Contains(op.Path, "/"+packsDir) {
			count++
		}
		return nil
	})
	defer disk.SetHook(nil)
	work()
	return count
}
