package index

import "swarmboot/internal/image/piece"

// A Branch is a page as its parent names it, or an entry of a leaf.
type Branch struct {
	Ref    piece.Ref
	Length int64 // that it covers
	Level  int   // 0 for a leaf, and below that for an entry or a root
}

// Root is the Branch of an image's root page. size may be AnySize.
func Root(digest piece.Name, size int64) Branch {
	return Branch{piece.Ref{Name: digest}, size, anyLevel}
}

// An Opener parses pages for a caller that fetches them itself, and so can leave out those that it knows. It is not safe for concurrent use.
type Opener struct {
	scratch scratch
	below   []Branch
}

// Open checks that a page fits its Branch, and returns its level and its rows. They last until the next call.
func (o *Opener) Open(stored []byte, at Branch) (level int, below []Branch, _ error) {
	if o.below == nil { // so that neither grows leaf by leaf
		o.below, o.scratch.rows = make([]Branch, 0, MaxLeafRows), make([]row, 0, MaxLeafRows*5/4)
	}
	p, err := o.scratch.open(stored, &row{length: at.Length, ref: at.Ref}, at.Level)
	if err != nil {
		return 0, nil, err
	}
	o.below = o.below[:0]
	for _, r := range p.rows {
		o.below = append(o.below, Branch{r.ref, r.length, int(p.level) - 1})
	}
	return int(p.level), o.below, nil
}
