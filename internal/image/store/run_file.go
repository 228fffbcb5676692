package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sort"
	"syscall"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/platform/vfs"
)

// A run's file is the blocks of each part, a directory and a footer. See docs/formats/store.md.
//
// It is read and not mapped: a goroutine that waits for a mapped page cannot be stopped, so a slow disk would stall every other
// at the next garbage collection. See journal/the-piece-table-on-disk.md.
const (
	runSuffix      = ".run1"
	runMagic       = "swbrun01"
	runFooterBytes = 8 + 8 + len(runMagic)

	blockBytes   = 1024
	entryBytes   = 32
	blockEntries = blockBytes/entryBytes - 1
	blockSumAt   = blockBytes - 8
)

var errRunDamaged = errors.New("the piece table is damaged")

// A runFile stays open, since the origin may delete it while another process has it in its table.
type runFile struct {
	name   string
	file   vfs.File
	fences [parts][]uint32 // the prefix of each block's first key
}

// seed ties a checksum to its file and its place, so that no block passes in another.
func (f *runFile) seed(block int) uint64 { return xxh3.HashString(f.name) + uint64(block) }

func blocksFor(rows int) int { return (rows + blockEntries - 1) / blockEntries }

// saveRun durably merges the entries that some runs have of some packs into a new file.
func (s *Store) saveRun(ctx context.Context, runs []*run, packs []*pack) (*run, error) {
	r := &run{saved: &runFile{name: randomName() + runSuffix}}
	for _, p := range packs {
		r.numbers, r.rows = append(r.numbers, p.number), r.rows+p.rows
	}
	if !s.hasRoomToSpare(int64(parts * blocksFor(r.rows) * blockBytes)) {
		return nil, syscall.ENOSPC
	} else if err := s.fs.MkdirAll(s.path(tableDir), 0o777); err != nil {
		return nil, err
	}
	path := s.path(tableDir, r.saved.name)
	err := vfs.ReplaceFileWith(s.fs, path, 0o666, func(file io.Writer) error {
		w := bufio.NewWriterSize(file, flushBytes)
		for part := range parts {
			if err := r.writePart(ctx, w, runs, part); err != nil {
				return err
			}
		}
		_, err := w.Write(r.saved.directory(packs))
		return cmp.Or(err, w.Flush())
	})
	if err == nil {
		r.saved.file, err = s.fs.OpenFile(path, os.O_RDONLY, 0)
	}
	return r, err
}

func (r *run) writePart(ctx context.Context, w io.Writer, runs []*run, part int) error {
	places := make([]uint32, slices.Max(append([]uint32{0}, r.numbers...))+1) // by a pack's number, and counted from 1
	for i, number := range r.numbers {
		places[number] = uint32(i + 1)
	}
	f, block, count := r.saved, make([]byte, blockBytes), 0
	f.fences[part] = make([]uint32, 0, blocksFor(r.rows))
	err := merge(ctx, runs, part, func(e *entry) error {
		if int(e.pack) >= len(places) || places[e.pack] == 0 {
			return nil
		} else if count%blockEntries == 0 {
			f.fences[part] = append(f.fences[part], e.key.prefix())
			clear(block)
		}
		data := entryAt(block, count%blockEntries)[:0]
		data = append(data, e.key[:]...)
		for _, field := range [...]uint32{places[e.pack] - 1, e.offset, e.size, e.row} {
			data = binary.BigEndian.AppendUint32(data, field)
		}
		count++
		if count%blockEntries != 0 && count != r.rows {
			return nil
		}
		binary.BigEndian.PutUint64(block[blockSumAt:], xxh3.HashSeed(block[:blockSumAt], f.seed(part*blocksFor(r.rows)+blocksFor(count)-1)))
		_, err := w.Write(block)
		return err
	})
	if err == nil && count != r.rows {
		return fmt.Errorf("%w: it has %d rows of %d", errRunDamaged, count, r.rows)
	}
	return err
}

// directory includes the footer.
func (f *runFile) directory(packs []*pack) []byte {
	data := binary.BigEndian.AppendUint32(nil, uint32(len(packs)))
	for _, p := range packs {
		data = append(append(data, byte(len(p.name))), p.name...)
		data = p.appendTo(data)
	}
	for _, fence := range slices.Concat(f.fences[:]...) {
		data = binary.BigEndian.AppendUint32(data, fence)
	}
	sum := xxh3.HashSeed(data, f.seed(-1))
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(len(data))), sum), runMagic...)
}

const layoutBytes = 8 + 8 + 4 + 4 + 4 + 1

func (l layout) appendTo(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(l.size)), l.sum)
	for _, field := range [...]uint32{uint32(l.rows), l.firstRow, l.rowBytes} {
		data = binary.BigEndian.AppendUint32(data, field)
	}
	if l.hasGaps {
		return append(data, 1)
	}
	return append(data, 0)
}

func parseLayout(data []byte) layout {
	order := binary.BigEndian
	return layout{size: int64(order.Uint64(data)), sum: order.Uint64(data[8:]), rows: int(order.Uint32(data[16:])),
		firstRow: order.Uint32(data[20:]), rowBytes: order.Uint32(data[24:]), hasGaps: data[28] != 0}
}

// openRuns returns the saved runs that can be read, the largest first. It lists each pack in the first that has it,
// since a crash can leave a merged run beside those that it was made from.
func (s *Store) openRuns(listings map[string]*listing) (runs []*run) {
	listed := map[*run]map[string]*listing{}
	for range maxChases { // the origin may be merging them
		names, _ := s.listOwn(tableDir, ownRun()) // what cannot be read is made again
		raced := false
		for _, name := range names {
			if slices.ContainsFunc(runs, func(r *run) bool { return r.saved.name == name }) {
				continue
			}
			r, packs, err := s.openRun(name)
			raced = raced || errors.Is(err, os.ErrNotExist)
			if err == nil {
				runs, listed[r] = append(runs, r), packs
			}
		}
		if !raced {
			break
		}
	}
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(b.rows, a.rows) })
	for _, r := range slices.Backward(runs) {
		maps.Copy(listings, listed[r])
	}
	return runs
}

func (s *Store) openRun(name string) (*run, map[string]*listing, error) {
	file, err := s.fs.OpenFile(s.path(tableDir, name), os.O_RDONLY, 0)
	if err != nil {
		return nil, nil, err
	}
	r := &run{saved: &runFile{name: name, file: file}}
	listings, err := r.readDirectory()
	if err != nil {
		file.Close()
	}
	return r, listings, err
}

func (r *run) readDirectory() (map[string]*listing, error) {
	const longest = 1 << 30 // bounds the memory that a damaged length can ask for
	f, footer := r.saved, make([]byte, runFooterBytes)
	size, err := f.file.Size()
	size -= int64(runFooterBytes)
	if err != nil || size < 0 {
		return nil, errRunDamaged
	}
	_, err = f.file.ReadAt(footer, size)
	length := binary.BigEndian.Uint64(footer)
	if err != nil || !bytes.HasSuffix(footer, []byte(runMagic)) || length < 4 || length > uint64(min(size, longest)) {
		return nil, errRunDamaged
	}
	data := make([]byte, length)
	if _, err := f.file.ReadAt(data, size-int64(length)); err != nil || xxh3.HashSeed(data, f.seed(-1)) != binary.BigEndian.Uint64(footer[8:]) {
		return nil, errRunDamaged
	}
	listings, count, data := map[string]*listing{}, int(binary.BigEndian.Uint32(data)), data[4:]
	for i := range count {
		name, rest, ok := cutName(data)
		if !ok || len(rest) < layoutBytes {
			return nil, errRunDamaged
		}
		listings[name], data = &listing{r, i, parseLayout(rest)}, rest[layoutBytes:]
		r.rows += listings[name].rows
	}
	blocks := blocksFor(r.rows)
	if len(data) != parts*blocks*4 || size-int64(length) != int64(parts*blocks*blockBytes) {
		return nil, errRunDamaged
	}
	fences := make([]uint32, parts*blocks)
	for i := range fences {
		fences[i] = binary.BigEndian.Uint32(data[4*i:])
	}
	r.numbers, f.fences = make([]uint32, count), [parts][]uint32{fences[:blocks], fences[blocks:]}
	return listings, nil
}

// cutName takes a length of one byte, and then a name.
func cutName(data []byte) (name string, rest []byte, ok bool) {
	if len(data) == 0 || len(data) <= int(data[0]) {
		return "", nil, false
	}
	end := 1 + int(data[0])
	return string(data[1:end]), data[end:], true
}

var errWouldWait = errors.New("the piece table is not in memory")

// readBlocks returns some checked blocks of a part, in buf if they fit.
func (r *run) readBlocks(part, first, end int, buf []byte, mayWait bool) ([]byte, error) {
	f, base := r.saved, part*len(r.saved.fences[part])+first
	buf = slices.Grow(buf[:0], (end-first)*blockBytes)[:(end-first)*blockBytes]
	var err error
	if mayWait {
		_, err = f.file.ReadAt(buf, int64(base)*blockBytes)
	} else if !f.file.TryReadAt(buf, int64(base)*blockBytes) {
		return nil, errWouldWait
	}
	if errors.Is(err, os.ErrClosed) {
		return nil, err
	}
	for i := 0; i < end-first && err == nil; i++ {
		if block := buf[i*blockBytes:]; xxh3.HashSeed(block[:blockSumAt], f.seed(base+i)) != binary.BigEndian.Uint64(block[blockSumAt:]) {
			err = errWrongHash
		}
	}
	if err != nil {
		r.damaged.Store(true)
		return nil, fmt.Errorf("%w: %s: %v", errRunDamaged, f.name, err) //nolint:errorlint // It is no damage of a pack.
	}
	return buf, nil
}

// entryAt returns the bytes of the i-th entry in some blocks.
func entryAt(blocks []byte, i int) []byte {
	return blocks[i/blockEntries*blockBytes+i%blockEntries*entryBytes:][:entryBytes]
}

// entriesIn counts the entries in some blocks, which begin with a part's first-th.
func (r *run) entriesIn(blocks []byte, first int) int {
	return max(0, min(len(blocks)/blockBytes*blockEntries, r.rows-first*blockEntries))
}

func (r *run) parseEntry(data []byte) entry {
	order := binary.BigEndian
	e := entry{key(data), location{0, order.Uint32(data[20:]), order.Uint32(data[24:])}, order.Uint32(data[28:])}
	if index := order.Uint32(data[16:]); index < uint32(len(r.numbers)) {
		e.pack = r.numbers[index]
	}
	return e
}

func (r *run) appendEntries(es entries, blocks []byte, first int) entries {
	for i := range r.entriesIn(blocks, first) {
		es = append(es, r.parseEntry(entryAt(blocks, i)))
	}
	return es
}

// appendSaved appends the file's entries with a key. That takes one read, nearly always of one block.
func (r *run) appendSaved(es entries, part int, k key, buf []byte, mayWait bool) (entries, error) {
	fences := r.saved.fences[part]
	end := searchFences(fences, k.prefix())
	first := max(0, end-1)
	for end < len(fences) && fences[end] == k.prefix() {
		end++
	}
	if first == end {
		return es, nil
	}
	blocks, err := r.readBlocks(part, first, end, buf, mayWait)
	count := r.entriesIn(blocks, first)
	i := sort.Search(count, func(i int) bool { return (*key)(entryAt(blocks, i)).compare(&k) >= 0 })
	for ; i < count && key(entryAt(blocks, i)) == k; i++ {
		es = append(es, r.parseEntry(entryAt(blocks, i)))
	}
	return es, err
}

// searchFences returns the first place at which a prefix could stand. Like entries.search, it guesses before it halves.
func searchFences(fences []uint32, prefix uint32) int {
	place := func(prefix uint32) int { return int(uint64(prefix) * uint64(len(fences)) >> 32) }
	at, first, end := place(prefix), 0, len(fences)
	for range min(2, len(fences)) {
		at = min(max(at+place(prefix)-place(fences[at]), 0), len(fences)-1)
	}
	if at >= margin && fences[at-margin] < prefix {
		first = at - margin
	}
	if at+margin < end && fences[at+margin] >= prefix {
		end = at + margin
	}
	i, _ := slices.BinarySearch(fences[first:end], prefix)
	return first + i
}
