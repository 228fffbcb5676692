package index

import (
	"fmt"

	"swarmboot/internal/image/piece"
)

// A shape says how many rows a page gets.
type shape struct{ minLeaf, maxLeaf, inner int }

// MaxLeafRows is the most entries that a Builder puts in one leaf.
const MaxLeafRows = 1024

// Leaves average 500 rows (19 KB), and one root page spans about 60 GB of data.
var standardShape = shape{minLeaf: 256, maxLeaf: MaxLeafRows, inner: 2048}

// Builder makes an index from entries in offset order, holding one open page for each level.
type Builder struct {
	emit   func(name piece.Name, stored []byte) error
	shape  shape
	open   [][]row    // by level; starts are absolute
	end    int64      // of the last entry
	reused []Reusable // yet to be added
}

// NewBuilder passes each finished page to emit, which may keep it. The root comes last.
func NewBuilder(emit func(name piece.Name, stored []byte) error) *Builder {
	return &Builder{emit: emit, shape: standardShape, open: make([][]row, 1)}
}

// Add appends an entry.
func (b *Builder) Add(e Entry) error {
	if err := b.addReused(e.Offset); err != nil {
		return err
	}
	return b.add(Reusable{Range: Range{e.Offset, int64(e.Length)}, Ref: e.Ref})
}

// Finish writes the remaining pages and returns the digest of an image without parts.
func (b *Builder) Finish(size int64) (piece.Name, error) {
	tree, err := b.FinishTree(size)
	return tree.Root.Name, err
}

// FinishTree is Finish for one of the files that Join takes.
func (b *Builder) FinishTree(size int64) (Tree, error) {
	if err := b.addReused(MaxSize); err != nil {
		return Tree{}, err
	}
	if size < b.end || size > MaxSize || size > b.end && b.end%piece.BlockSize != 0 {
		return Tree{}, fmt.Errorf("index: an image of %d bytes cannot have its last piece end at %d", size, b.end)
	}
	level := 0
	for ; level < len(b.open)-1; level++ {
		if err := b.close(level); err != nil {
			return Tree{}, err
		}
	}
	root, err := b.write(level, 0, size)
	return Tree{Root: root, Size: size, level: uint8(level), empty: b.end == 0}, err
}

func (b *Builder) push(level int, r row) error {
	if level == len(b.open) {
		b.open = append(b.open, nil)
	}
	if b.full(level) {
		if err := b.close(level); err != nil {
			return err
		}
	}
	b.open[level] = append(b.open[level], r)
	return nil
}

// full ends leaves where the names say so, so that releases share the leaves of unchanged regions.
func (b *Builder) full(level int) bool {
	rows := b.open[level]
	if level > 0 {
		return len(rows) >= b.shape.inner
	}
	return len(rows) >= b.shape.maxLeaf ||
		len(rows) >= b.shape.minLeaf && rows[len(rows)-1].ref.Name.Key()%uint64(b.shape.minLeaf) == 0
}

// close turns a level's open rows, if it has any, into a row of the next.
func (b *Builder) close(level int) error {
	rows := b.open[level]
	if len(rows) == 0 {
		return nil
	}
	start, end := rows[0].start, rows[len(rows)-1].end()
	ref, err := b.write(level, start, end)
	if err != nil {
		return err
	}
	return b.push(level+1, row{start: start, length: end - start, ref: ref})
}

func (b *Builder) write(level int, start, end int64) (piece.Ref, error) {
	p := page{level: uint8(level), span: end - start, rows: b.open[level]}
	for i := range p.rows {
		p.rows[i].start -= start
	}
	b.open[level] = p.rows[:0]
	return p.write(b.emit)
}
