package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// keptMoves bounds a tag's history: years of daily releases, in about 150 kB.
const keptMoves = 1000

// Tag is the latest moves of a tag, each after those that were known when it was made.
type Tag []Move

// Move points a tag at an image.
type Move struct {
	Number int       `json:"number"` // above those of the moves then known
	ID     string    `json:"id"`
	After  []string  `json:"after,omitempty"` // the IDs of the moves that it replaced
	Image  string    `json:"image,omitempty"` // none: the tag was deleted
	At     time.Time `json:"at,omitzero"`     // for people only
	// Newest is the highest Seq when an operator made the move. A publish's move counts as made when its image was bound.
	Newest uint64 `json:"newest,omitempty"`
}

func (m Move) same(other Move) bool { return m.ID == other.ID }

func (t Tag) join(other Tag) Tag {
	all := Tag(slices.CompactFunc(slices.SortedFunc(slices.Values(slices.Concat(t, other)), func(a, b Move) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID))
	}), Move.same))
	// Cutting by number keeps whatever replaced a move that stays, so no old move comes to stand again.
	oldest := all.number() - keptMoves + 1
	return slices.DeleteFunc(all, func(m Move) bool { return m.Number < oldest })
}

// number is the last move's.
func (t Tag) number() int {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].Number
}

// moved numbers a move, and adds it.
func (t Tag) moved(run string, move Move) Tag {
	move.Number, move.ID = t.number()+1, fmt.Sprintf("%.10s-%d", run, t.number()+1)
	move.After = append(move.After, t.standingIDs()...)
	return t.join(Tag{move})
}

// standingIDs is never nil.
func (t Tag) standingIDs() []string {
	ids := []string{}
	for _, move := range t.standing() {
		ids = append(ids, move.ID)
	}
	return ids
}

// standing returns the moves that none has replaced: several if origins moved the tag while apart.
func (t Tag) standing() []Move {
	chain := true
	for i := 1; i < len(t); i++ {
		chain = chain && slices.Contains(t[i].After, t[i-1].ID)
	}
	if chain { // the usual case, which every attach of the tag meets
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
