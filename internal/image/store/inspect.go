package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/freelist"
	"swarmboot/internal/platform/vfs"
)

const (
	// Go aligns a buffer of windowBytes as O_DIRECT needs.
	windowBytes, directAlignment = 1 << 20, 4096
	// widestGap between two copies is as quick to read as to skip.
	widestGap = 64 << 10
)

var windows freelist.List[*[windowBytes]byte]

func newWindow() *[windowBytes]byte { return new([windowBytes]byte) }

// An inspection reads copies from the device, since the page cache would hide rot. Nothing else shows a copy to be sound,
// or clears it of suspicion. It is safe for concurrent use.
type inspection struct {
	*Store
	table *table
	// before is told of each read's size, and may stop the inspection.
	before func(ctx context.Context, bytes int) error
	lists  sync.Map // by pack number, the result of listed, which is read once
}

func (s *Store) inspect(t *table) *inspection {
	return &inspection{Store: s, table: t, before: func(ctx context.Context, _ int) error { return ctx.Err() }}
}

// lacks says which pieces have no sound copy.
func (in *inspection) lacks(ctx context.Context, keys []key) ([]bool, error) {
	pieces := make([]entries, len(keys))
	err := in.table.lookUp(len(keys), func(i int) key { return keys[i] }, func(i int, copies entries) { pieces[i] = slices.Clone(copies) })
	if err != nil {
		return nil, err
	}
	first, err := in.firstSound(ctx, pieces)
	lacks := make([]bool, len(first))
	for i := range first {
		lacks[i] = first[i] < 0
	}
	return lacks, err
}

// firstSound tries each piece's copies in order, and returns the place of the one that is sound, or -1.
func (in *inspection) firstSound(ctx context.Context, pieces []entries) ([]int, error) {
	first := slices.Repeat([]int{-1}, len(pieces))
	for try := 0; ; try++ {
		var round entries
		var asked []int
		for i, copies := range pieces {
			if first[i] < 0 && try < len(copies) {
				round, asked = append(round, copies[try]), append(asked, i)
			}
		}
		if len(round) == 0 {
			return first, nil
		}
		sound, err := in.check(ctx, round)
		if err != nil {
			return nil, err
		}
		for i, is := range sound {
			if is {
				first[asked[i]] = try
			}
		}
	}
}

// check says which copies are sound.
func (in *inspection) check(ctx context.Context, copies entries) ([]bool, error) {
	return in.checkWith(ctx, copies, func(i int, stored []byte) bool { return keyOf(piece.Sum(stored)) == copies[i].key })
}

// checkWith is check for a caller that judges the bytes. An error is no sign of damage.
func (in *inspection) checkWith(ctx context.Context, copies entries, judge func(i int, stored []byte) bool) ([]bool, error) {
	sound, byPack := make([]bool, len(copies)), map[uint32][]int{}
	for i, e := range copies {
		byPack[e.pack] = append(byPack[e.pack], i)
	}
	for number, own := range byPack {
		p := in.table.packs[number]
		slices.SortFunc(own, func(a, b int) int { return cmp.Compare(copies[a].offset, copies[b].offset) })
		err := in.read(ctx, p, copies, own, func(i int, stored []byte) { sound[i] = judge(i, stored) })
		if err != nil && !isDamage(err) {
			return nil, fmt.Errorf("%s: %w", p.path, err)
		}
		news := false
		for _, i := range own {
			news = in.judged(copies[i].location, sound[i]) || news
		}
		if news {
			in.amendCheckRecord(p)
		}
	}
	return sound, nil
}

// isDamage tells a fault of a pack from one of this process, such as a lack of descriptors.
func isDamage(err error) bool {
	return slices.ContainsFunc([]error{ErrDamaged, errWrongHash, fs.ErrNotExist, io.EOF, syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN},
		func(kind error) bool { return errors.Is(err, kind) })
}

// read shows those of a pack's copies that can be read and that its table lists, as a restart needs. own is in the pack's order.
func (in *inspection) read(ctx context.Context, p *pack, copies entries, own []int, show func(i int, stored []byte)) error {
	file, err := openDirect(in.fs, p.path)
	if err != nil {
		return err
	}
	defer file.Close()
	once, _ := in.lists.LoadOrStore(p.number, sync.OnceValues(func() (func(entry) bool, error) { return in.listed(p, file) }))
	isListed, err := once.(func() (func(entry) bool, error))()
	if err != nil {
		return err
	}
	window := windows.Get(newWindow)
	defer windows.Put(window)
	for singly := 0; len(own) > 0; {
		first := copies[own[0]]
		start, end, count := alignDown(int64(first.offset)), first.end(), 1
		for ; singly == 0 && count < len(own); count++ {
			next := copies[own[count]]
			if int64(next.offset) > end+widestGap || next.end()-start > windowBytes {
				break
			}
			end = max(end, next.end())
		}
		if err := in.before(ctx, int(end-start)); err != nil {
			return err
		}
		n, _ := file.ReadAt(window[:alignUp(end)-start], start) // what cannot be read is as good as damaged
		if start+int64(n) < end && count > 1 {                  // a bad sector must not condemn its neighbours
			singly = count
			continue
		}
		for _, i := range own[:count] {
			if e := copies[i]; e.end() <= start+int64(n) && isListed(e) {
				show(i, window[int64(e.offset)-start:e.end()-start])
			}
		}
		own, singly = own[count:], max(0, singly-1)
	}
	return nil
}

// listed reads a pack's table again, and returns whether it still has a copy's row.
func (s *Store) listed(p *pack, direct vfs.File) (func(entry) bool, error) {
	rows, _, err := readTable(unaligned{direct}, p.path)
	now := p.entries(rows)
	if err == nil && now.sum() == p.sum {
		return everyRow, nil
	}
	s.unconfirm(p)
	if err != nil {
		return nil, err
	}
	now = now.sorted()
	return func(e entry) bool { return slices.Contains(now.find(e.key), e) }, nil
}

func everyRow(entry) bool { return true }

func (at location) end() int64 { return int64(at.offset) + int64(at.size) }

func alignDown(offset int64) int64 { return offset / directAlignment * directAlignment }
func alignUp(offset int64) int64   { return alignDown(offset + directAlignment - 1) }

// unaligned reads any range of a file from openDirect.
type unaligned struct{ vfs.File }

func (u unaligned) ReadAt(p []byte, offset int64) (done int, _ error) {
	window := windows.Get(newWindow)
	defer windows.Put(window)
	for done < len(p) {
		from := offset + int64(done)
		start := alignDown(from)
		n, err := u.File.ReadAt(window[:min(windowBytes, alignUp(offset+int64(len(p)))-start)], start)
		if start+int64(n) <= from {
			return done, cmp.Or(err, io.EOF)
		}
		done += copy(p[done:], window[from-start:n])
	}
	return done, nil
}

func openDirect(disk vfs.FS, path string) (vfs.File, error) {
	file, err := disk.OpenFile(path, os.O_RDONLY|syscall.O_DIRECT, 0)
	if errors.Is(err, syscall.EINVAL) { // the file system cannot
		return disk.OpenFile(path, os.O_RDONLY, 0)
	}
	return file, err
}

// suspect notes that a read of a copy has failed.
func (s *Store) suspect(at location) {
	if _, known := s.bad.LoadOrStore(at, false); !known {
		s.losses.Add(1)
	}
}

// judged notes what an inspection showed of a copy, and reports whether its pack's check record must change.
func (s *Store) judged(at location, sound bool) (news bool) {
	if sound {
		noted, _ := s.bad.LoadAndDelete(at)
		return noted == true
	}
	s.suspect(at)
	noted, _ := s.bad.Swap(at, true)
	return noted != true
}

// Losses rises whenever a copy is found damaged, or a pack is found gone.
func (s *Store) Losses() uint64 {
	s.recent()
	return s.losses.Load()
}

// Lacks reads some pieces from the device, and says which have no sound copy.
func (s *Store) Lacks(ctx context.Context, refs []piece.Ref) ([]bool, error) {
	for tries := 1; ; tries++ {
		t, err := s.refresh()
		if err != nil {
			return nil, err
		}
		lacks, err := s.inspect(t).lacks(ctx, keysOf(refs))
		if err != nil || tries == maxChases || !s.anyMoved(t, chosen(refs, lacks)) {
			return lacks, err
		}
	}
}

// anyMoved reports whether a table has one of some pieces in a pack that gc has deleted since.
func (s *Store) anyMoved(t *table, refs []piece.Ref) (moved bool) {
	looked := map[uint32]bool{}
	_ = t.lookUp(len(refs), func(i int) key { return keyOf(refs[i].Name) }, func(_ int, copies entries) { // it has just succeeded
		for _, e := range copies {
			if !looked[e.pack] && !moved {
				_, err := s.fs.Stat(t.packs[e.pack].path)
				looked[e.pack], moved = true, errors.Is(err, fs.ErrNotExist)
			}
		}
	})
	return moved
}

func keysOf(refs []piece.Ref) []key {
	keys := make([]key, len(refs))
	for i, ref := range refs {
		keys[i] = keyOf(ref.Name)
	}
	return keys
}
