package index

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/lazy"
)

// An image's parts lie after its disk, in the same index. So whatever walks an index keeps, copies or fetches them with the disk,
// and one list of offsets can describe reads of them all. Only the root page knows of parts. See journal/parts.md.

const (
	// MaxParts bounds the parts of one image.
	MaxParts = 16
	// partSpacing is so wide that a part keeps its offset from release to release, although the files before it grow.
	partSpacing = 256 << 30
)

// A Part is a file that belongs with an image's disk, such as a guest's memory or a kernel.
type Part struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	Offset int64  `json:"-"` // in the index
}

// Range is the part's place in the index.
func (p Part) Range() Range { return Range{p.Offset, p.Size} }

// A name stays distinct at the end of a file's or a variable's name.
var partName = lazy.Regexp(`^[a-z][a-z0-9-]{0,19}$`)

// CheckPartNames refuses names, in any order, that one image's parts cannot have.
func CheckPartNames(names []string) error {
	if len(names) > MaxParts {
		return fmt.Errorf("an image can have at most %d parts, not %d", MaxParts, len(names))
	}
	for i, name := range names {
		if !partName().MatchString(name) {
			return fmt.Errorf("%.40q is not a part's name: use up to 20 small letters, digits and dashes, starting with a letter", name)
		} else if slices.Contains(names[:i], name) {
			return fmt.Errorf("two parts are named %s", name)
		}
	}
	return nil
}

// PlaceParts sets the offsets of parts, which must be in the order of their names, and returns the last one's end.
func PlaceParts(diskSize int64, parts []Part) (end int64, _ error) {
	names := make([]string, len(parts))
	end = diskSize
	for i := range parts {
		p := &parts[i]
		names[i], p.Offset = p.Name, (end/partSpacing+1)*partSpacing
		if p.Size < 0 || p.Size > MaxSize-p.Offset {
			return 0, fmt.Errorf("the part %s does not fit: an image has at most %d TiB, in which the disk and each part take a multiple of %d GiB",
				p.Name, MaxSize>>40, partSpacing>>30)
		}
		end = p.Offset + p.Size
	}
	if !slices.IsSorted(names) {
		return 0, fmt.Errorf("index: the parts %q are out of order", names)
	}
	return end, CheckPartNames(names)
}

// Parts fetches the root page, and returns the image's parts in the order of their names.
func (x *Index) Parts(ctx context.Context, need piece.Need) ([]Part, error) {
	root, err := child(&x.top, 0, func(parent *page, i int) (*page, error) { return x.load(ctx, need, parent, i, true) })
	if err != nil {
		return nil, err
	}
	return slices.Clone(root.parts), nil
}

// TryFiles lists the places of the disk and the parts without fetching. It reports false if the root page is not in memory.
func (x *Index) TryFiles() ([]Range, bool) {
	root := x.top.slots[0].get()
	if root == nil {
		return nil, false
	}
	return root.files(), true
}

// A Tree is the finished index of one file. By itself it is an image without parts.
type Tree struct {
	Root piece.Ref
	Size int64

	level uint8
	empty bool // the file has only zeros
}

// Join writes the pages that make one image of a disk and its parts, and returns its digest. trees parallels parts, which PlaceParts has placed.
func Join(emit func(name piece.Name, stored []byte) error, disk Tree, parts []Part, trees []Tree) (piece.Name, error) {
	if len(parts) == 0 {
		return disk.Root.Name, nil
	}
	root := page{span: disk.Size, parts: parts}
	trees = append([]Tree{disk}, trees...)
	for _, t := range trees {
		root.level = max(root.level, t.level+1)
	}
	for i, file := range root.files() {
		t := trees[i]
		if t.Size != file.Length {
			return piece.Name{}, fmt.Errorf("index: a file of %d bytes cannot have an index of %d", file.Length, t.Size)
		} else if t.empty {
			continue
		}
		for level := t.level + 1; level < root.level; level++ { // A page's rows are all of one level.
			var err error
			t.Root, err = (&page{level: level, span: t.Size, rows: []row{{length: t.Size, ref: t.Root}}}).write(emit)
			if err != nil {
				return piece.Name{}, err
			}
		}
		root.rows = append(root.rows, row{start: file.Offset, length: file.Length, ref: t.Root})
	}
	ref, err := root.write(emit)
	return ref.Name, err
}

// files lists the places of a root page's disk and parts.
func (p *page) files() []Range {
	files := []Range{{0, p.span}}
	for _, part := range p.parts {
		files = append(files, part.Range())
	}
	return files
}

func appendParts(data []byte, parts []Part) []byte {
	data = binary.AppendUvarint(data, uint64(len(parts)))
	for _, p := range parts {
		data = append(binary.AppendUvarint(data, uint64(len(p.Name))), p.Name...)
		data = binary.AppendUvarint(data, uint64(p.Size))
	}
	return data
}
