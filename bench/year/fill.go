package main

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
)

const (
	// stride is what a real piece covers, and packPieces how many real ones fill a pack.
	stride     = 60 << 10
	packPieces = 5000
	// numberAt is where a block has the number that makes it unlike all others. The rest is zeros.
	numberAt = 600
)

// A history is a line of images, each made from the one before.
type history struct {
	images  int
	pieces  int  // of each image
	fresh   int  // of those, in each image after the first
	commits bool // all images but the first are commits
	packed  int  // the pieces in each later image's packs, if not packPieces
	sharing int  // how many images share a pack, if more than one
}

func imageName(i int) string { return fmt.Sprintf("rc%05d", i) }

// store returns the folder of a store with the history, and makes it if no earlier run has. It has only what 0.6.0 would have written.
func (h history) store() string {
	dir := filepath.Join(*stores, fmt.Sprintf("%dx%d+%d-in-%d-%v", h.images, h.pieces, h.fresh, *runs, h.commits))
	if h.packed > 0 {
		dir += fmt.Sprint("-packs-of-", h.packed)
	}
	if h.sharing > 1 {
		dir += fmt.Sprint("-by-", h.sharing)
	}
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		log.Print("making ", dir)
		f := filler{history: h, dir: dir + ".partial", refs: make([]piece.Ref, h.pieces), random: rand.New(rand.NewPCG(1, 2))}
		check(os.RemoveAll(f.dir))
		f.fill()
		check(os.Rename(f.dir, dir))
	}
	return dir
}

// A filler writes a history's store.
type filler struct {
	history
	dir    string
	random *rand.Rand
	made   uint64           // pieces so far
	refs   []piece.Ref      // of the latest image
	leaves []index.Reusable // likewise
}

var packFolders = []string{"packs", "sums", "checked"}

func (f *filler) fill() {
	for _, folder := range append([]string{"images", "removed"}, packFolders...) {
		check(os.MkdirAll(filepath.Join(f.dir, folder), 0o755))
	}
	var parent piece.Name
	for batch := range slices.Chunk(span(0, f.images), max(1, f.sharing)) {
		check(f.pack(func(w *store.Writer) error {
			for _, i := range batch {
				record := store.Record{Name: imageName(i), Digest: f.nextImage(w), Size: int64(f.pieces) * stride, Parent: parent,
					Published: time.Now().UTC(), Seq: uint64(i + 1), Unranked: true, Codec: "lz4", Commit: f.commits && i > 0}
				body := must(json.Marshal(record)) // Store.Bind would check the whole image
				file := fmt.Appendf(nil, `{"version":1,"record":%s,"sha256":"%s"}`, body, piece.Sum(body))
				check(os.WriteFile(filepath.Join(f.dir, "images", record.Name+".json"), file, 0o644))
				parent = record.Digest
			}
			return nil
		}))
	}
}

// nextImage stores an image's new pieces and pages, and returns its digest. The pieces that fill further packs get their own writers.
func (f *filler) nextImage(w *store.Writer) piece.Name {
	var changed []int
	packed := packPieces
	if f.made == 0 {
		changed = span(0, f.pieces)
	} else {
		packed = cmp.Or(f.packed, packed)
		length := max(1, f.fresh / *runs)
		for range min(*runs, f.fresh) {
			changed = append(changed, span(f.random.IntN(f.pieces-length+1), length)...)
		}
		slices.Sort(changed)
		changed = slices.Compact(changed)
	}
	first := f.made
	f.made += uint64(len(changed))
	parts := slices.Collect(slices.Chunk(changed, packed))
	var packs errgroup.Group
	packs.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts[1:] {
		packs.Go(func() error {
			return f.pack(func(w *store.Writer) error { return f.addPieces(w, part, first+uint64((i+1)*packed)) })
		})
	}
	check(errors.Join(f.addPieces(w, parts[0], first), packs.Wait()))
	return must(f.addIndex(w, changed))
}

func span(first, count int) []int {
	places := make([]int, count)
	for i := range places {
		places[i] = first + i
	}
	return places
}

// addPieces puts new pieces in some places. They get the numbers that follow last.
func (f *filler) addPieces(w *store.Writer, places []int, last uint64) error {
	plain, buf := make([]byte, piece.BlockSize), make([]byte, piece.BufferSize)
	for i, place := range places {
		binary.LittleEndian.PutUint64(plain[numberAt:], last+uint64(i)+1)
		stored := piece.LZ4.Encode(buf, plain)
		f.refs[place] = piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}
		if err := w.AddEncoded(f.refs[place].Name, stored, store.Describe(plain)); err != nil {
			return err
		}
	}
	return nil
}

// addIndex writes the leaves in which places have changed, and the pages above all leaves.
func (f *filler) addIndex(w *store.Writer, changed []int) (piece.Name, error) {
	var kept []index.Reusable
	var rewritten []int
	for _, leaf := range f.leaves {
		first, count := int(leaf.Offset/stride), int(leaf.Length/stride)+1
		if i, _ := slices.BinarySearch(changed, first); i < len(changed) && changed[i] < first+count {
			rewritten = append(rewritten, span(first, count)...)
		} else {
			kept = append(kept, leaf)
		}
	}
	if f.leaves == nil {
		rewritten = changed
	}
	f.leaves = slices.Clone(kept)
	unlisted := rewritten
	b := index.NewBuilder(func(name piece.Name, stored []byte) error {
		if count := len(index.LeafRefs(stored)); count > 0 {
			covered := index.Range{Offset: int64(unlisted[0]) * stride, Length: int64(count-1)*stride + piece.BlockSize}
			f.leaves = append(f.leaves, index.Reusable{Range: covered, Ref: piece.Ref{Name: name, Size: uint32(len(stored))}, Leaf: true})
			unlisted = unlisted[count:]
		}
		return w.Add(name, stored)
	})
	b.Reuse(kept)
	for _, place := range rewritten {
		if err := b.Add(index.Entry{Offset: int64(place) * stride, Length: piece.BlockSize, Ref: f.refs[place]}); err != nil {
			return piece.Name{}, err
		}
	}
	digest, err := b.Finish(int64(f.pieces) * stride)
	slices.SortFunc(f.leaves, func(a, b index.Reusable) int { return cmp.Compare(a.Offset, b.Offset) })
	return digest, err
}

// pack adds one pack. It is written in an empty store and then moved, so that no bookkeeping slows the filling.
func (f *filler) pack(add func(*store.Writer) error) error {
	scratch, err := os.MkdirTemp(f.dir, "scratch")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	s, err := store.Open(unsynced{vfs.OS}, scratch)
	if err != nil {
		return err
	}
	defer s.Close()
	w, err := s.NewWriter()
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := add(w); err != nil {
		return err
	}
	err = w.Commit()
	for _, folder := range packFolders {
		files, listErr := os.ReadDir(filepath.Join(scratch, folder))
		err = errors.Join(err, listErr)
		for _, file := range files {
			err = errors.Join(err, os.Rename(filepath.Join(scratch, folder, file.Name()), filepath.Join(f.dir, folder, file.Name())))
		}
	}
	return err
}

// unsynced is a file system that never waits for its disk.
type unsynced struct{ vfs.FS }

func (unsynced) SyncDir(string) error { return nil }

func (u unsynced) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	file, err := u.FS.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }
