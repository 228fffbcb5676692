package publish

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// memoryDisk counts the bytes that one goroutine reads.
type memoryDisk struct {
	data []byte
	cost int
}

func (d *memoryDisk) NextData(off int64) int64 { return off }

func (d *memoryDisk) Read(p []byte, off int64) error {
	d.cost += copy(p, d.data[off:][:len(p)])
	return nil
}

// describeAll cuts a disk into segments, which next gives a length and says whether to hold.
func describeAll(t testing.TB, disk *memoryDisk, next func() (length int, hold bool)) (all []cutPiece) {
	in, space := &input{Input: source.Of("", disk, int64(len(disk.data)), nil)}, new(scratch)
	var left leftover
	for offset := 0; offset < len(disk.data); {
		length, hold := next()
		length = min(length, len(disk.data)-offset)
		s := &segment{in: in, offset: int64(offset), length: length, last: offset+length == len(disk.data), marked: make(chan struct{})}
		if hold {
			s.window = bytes.Repeat([]byte{0xee}, piece.MaxPlain+length)
		}
		must.Pass(t, s.read())
		pieces := s.cut(&left)
		contents, err := s.describe(pieces)
		must.Pass(t, err)
		for i, p := range pieces {
			p.content = contents[i]
			plain, err := p.plain(space)
			if err != nil || !bytes.Equal(plain, disk.data[p.offset:][:p.length]) {
				t.Fatalf("the piece at %d has other bytes: %v", p.offset, err)
			}
			all = append(all, cutPiece{offset: p.offset, length: p.length, content: p.content})
		}
		offset += length
	}
	return all
}

func TestHeldAndSkimmedSegmentsInAnyOrderGiveTheSamePieces(t *testing.T) {
	varied := imagetest.Content(1, 1<<20)
	rapid.Check(t, func(r *rapid.T) {
		disk := new(memoryDisk)
		for range rapid.IntRange(1, 5).Draw(r, "runs") {
			blocks := rapid.IntRange(1, 150).Draw(r, "blocks")
			start := rapid.IntRange(0, 100).Draw(r, "start") * piece.BlockSize
			disk.data = append(disk.data, [][]byte{
				varied[start:][:blocks*piece.BlockSize],
				bytes.Repeat(varied[start:][:piece.BlockSize], blocks), // cuts may never fall in with each other
				make([]byte, blocks*piece.BlockSize),
			}[rapid.IntRange(0, 2).Draw(r, "kind")]...)
		}
		disk.data = disk.data[:len(disk.data)-rapid.IntRange(0, piece.BlockSize-1).Draw(r, "short")]
		want := describeAll(t, disk, func() (int, bool) { return len(disk.data), true })
		got := describeAll(t, disk, func() (int, bool) {
			return rapid.IntRange(1, 200).Draw(r, "length") * piece.BlockSize, rapid.Bool().Draw(r, "hold")
		})
		same := func(a, b cutPiece) bool {
			return a.offset == b.offset && a.length == b.length && a.content == b.content
		}
		if !slices.EqualFunc(got, want, same) {
			r.Fatal("the pieces differ")
		}
	})
}

func TestSkimmingGuessesNearlyEveryPiece(t *testing.T) {
	disk := &memoryDisk{data: imagetest.Content(1, 16<<20)}
	describeAll(t, disk, func() (int, bool) { return 4 << 20, false })
	if extra := disk.cost - 2*len(disk.data); extra > len(disk.data)/5 { // the test itself reads each piece again
		t.Fatalf("%d bytes were read a second time to be hashed", extra)
	}
}

// beforeFind acts between the hashing of some pieces and their encoding.
type beforeFind struct {
	Destination
	act func()
}

func (b beforeFind) Find(contents ...store.Content) []store.Found {
	b.act()
	return b.Destination.Find(contents...)
}

func TestAFileThatChangesAfterItsHashingIsRefusedEvenIfItsTimeStays(t *testing.T) {
	path := imagetest.WriteSparse(t, imagetest.Content(1, 1<<20))
	before, err := os.Stat(path)
	must.Pass(t, err)
	overwrite := func() {
		if os.WriteFile(path, imagetest.Content(2, 1<<20), 0o600) != nil || os.Chtimes(path, before.ModTime(), before.ModTime()) != nil {
			t.Error("cannot change the file")
		}
	}
	_, err = Run(t.Context(), Config{Name: "a", Options: source.Options{Path: path}, To: func(ctx context.Context) (Destination, error) {
		to, err := ToStore(ctx, crashfs.New(1), "store")
		return beforeFind{to, overwrite}, err
	}})
	if err == nil || !strings.Contains(err.Error(), "changed while") {
		t.Fatal(err)
	}
}
