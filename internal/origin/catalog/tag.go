package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Tag is every move of a tag, each after those that were known when it was made.
type Tag []Move

// Move points a tag at an image.
type Move struct {
	Number int       `json:"number"` // one more than the moves then known
	ID     string    `json:"id"`
	After  []string  `json:"after,omitempty"` // the IDs of the moves that it replaced
	Image  string    `json:"image,omitempty"` // none: the tag was deleted
	At     time.Time `json:"at,omitzero"`     // for people only
	// Newest is the highest Seq when an operator made the move. A publish's move counts as made when its image was bound.
	Newest uint64 `json:"newest,omitempty"`
}

func (m Move) same(other Move) bool { return m.ID == other.ID }

func (t Tag) join(other Tag) Tag {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(slices.Concat(t, other)), func(a, b Move) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID))
	}), Move.same)
}

// moved numbers a move, and adds it.
func (t Tag) moved(run string, move Move) Tag {
	move.Number, move.ID = len(t)+1, fmt.Sprintf("%.10s-%d", run, len(t)+1)
	for _, old := range t.standing() {
		move.After = append(move.After, old.ID)
	}
	return append(slices.Clone(t), move)
}

// standing returns the moves that none has replaced: several if origins moved the tag while apart.
func (t Tag) standing() []Move {
	if len(t) == 0 || t[len(t)-1].Number == len(t) { // it was made in knowledge of all the others
		return t[max(0, len(t)-1):]
	}
	replaced := map[string]bool{}
	for _, move := range t {
		for _, id := range move.After {
			replaced[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(t), func(m Move) bool { return replaced[m.ID] })
}

// Settled reports whether the standing moves agree. If not, no clock is trusted to say which was later.
func (t Tag) Settled() bool {
	return !slices.ContainsFunc(t.standing(), func(m Move) bool { return m.Image != t[len(t)-1].Image })
}

// Image is the name that a settled tag points at, if any.
func (t Tag) Image() string {
	if len(t) == 0 || !t.Settled() {
		return ""
	}
	return t[len(t)-1].Image
}

// keeps reports whether the tag points at an image, or may be meant to.
func (t Tag) keeps(image string) bool {
	return slices.ContainsFunc(t.standing(), func(m Move) bool { return m.Image == image })
}
