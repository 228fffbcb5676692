package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/image/store"
)

const (
	// keptMoves bounds a tag's history: years of daily releases, in about 100 kB.
	keptMoves = 1000
	// spareMoves are beyond maxEntries, so that a full farm can still roll back and delete its tags.
	spareMoves = 10_000
	// undoTime is how long a tag's deletion can surely be undone. It must end, or a tag for each branch would fill the store.
	undoTime = 7 * 24 * time.Hour
)

// Tag is the latest moves of a tag, the oldest first.
type Tag []Move

// Move points a tag at an image.
type Move struct {
	Number int       `json:"number"`
	Image  string    `json:"image,omitempty"` // none: the tag was deleted
	At     time.Time `json:"at,omitzero"`     // for people only
	Back   bool      `json:"back,omitempty"`  // it undid a move
	// Newest is the highest Seq when an operator made the move. A publish's move counts as made when its image was bound.
	Newest   uint64 `json:"newest,omitempty"`
	Decision uint64 `json:"decision,omitempty"` // its number in the History, or that of the binding which promised it
}

func (t Tag) last() Move {
	if len(t) == 0 {
		return Move{}
	}
	return t[len(t)-1]
}

// Image is the name that the tag points at, if any.
func (t Tag) Image() string { return t.last().Image }

func (t Tag) movedAfter(decision uint64) bool { return t.last().Decision > decision }

// with returns the tag after one more move.
func (t Tag) with(move Move) Tag {
	move.Number = t.last().Number + 1
	return append(slices.Clone(t[max(0, len(t)-keptMoves+1):]), move)
}

// earlier lists up to count images that a tag pointed at before its present one, the latest first.
func (t Tag) earlier(count int) (images []string) {
	for _, move := range slices.Backward(t) {
		if len(images) == count {
			break
		}
		if move.Image != "" && move.Image != t.Image() && !slices.Contains(images, move.Image) {
			images = append(images, move.Image)
		}
	}
	return images
}

// Tagging points a tag at an image or at another tag's image. With no image and no Back, it deletes the tag.
type Tagging struct {
	Tag   string `json:"tag"`
	Image Ref    `json:"image,omitzero"`
	// Back undoes the tag's last move, in place of Image. If that was itself undoing one, going further back needs If.
	Back bool `json:"back,omitempty"`
	// Answers says that Command.Answered will follow a rollback without If, which it never does from a program of 0.5.0.
	Answers bool `json:"answers,omitempty"`
	// If, unless it is zero, is the image that the tag must point at, or NoImage.
	If Ref `json:"if,omitzero"`
}

// Tagged is what became of a tag.
type Tagged struct {
	Tag    string       `json:"tag"`
	Image  store.Record `json:"image,omitzero"`
	Was    string       `json:"was,omitempty"`
	Stayed bool         `json:"stayed,omitempty"` // at Was, since it has moved after the image was first published
	// Repeat means that an earlier command had made this move, from Was.
	Repeat bool `json:"repeat,omitempty"`
}

func (s *State) tag(c Command, t Tagging) (_ []Tagged, err error) {
	if s.repeats(t) {
		return s.repeatTagging(c, t)
	} else if err := s.checkCondition(t); err != nil {
		return nil, err
	}
	var image store.Record
	switch {
	case t.Back:
		image, err = s.undoTarget(c, t)
		if err != nil {
			return nil, err
		}
	case t.Image.Name != "":
		image, err = s.lookUp(t.Image.Name)
		err = cmp.Or(err, t.Image.Check(image), s.checkSafe(image.Name))
	case len(s.Tags[t.Tag]) == 0 && (!s.upgraded() || !s.isPromised(t.Tag)):
		err = fmt.Errorf("tag %s: %w", t.Tag, store.ErrNotFound)
	}
	if err := cmp.Or(s.checkMove(c, t.Tag, t.Image.Name), err); err != nil {
		return nil, err
	}
	s.noteRollback(t)
	return []Tagged{s.move(t.Tag, Move{Image: image.Name, At: c.At, Back: t.Back, Newest: s.Seq, Decision: s.History.Decided})}, nil
}

// checkMove fails unless a command may point a tag at an image, or delete it if that is "".
func (s *State) checkMove(c Command, tag, image string) error {
	if s.overtaken(c, tag) {
		return ErrLate
	}
	return s.checkTag(tag, image)
}

// checkTag is the part of checkMove that holds for a command of any age.
func (s *State) checkTag(tag, image string) error {
	moves := s.Tags[tag]
	switch _, isName := s.Names[tag]; {
	case isName && image != "":
		return NotATag(tag)
	case len(moves) == 0:
		return cmp.Or(store.CheckName(tag), s.checkRoom(0))
	case len(moves) < keptMoves:
		return s.checkRoom(spareMoves)
	default:
		return nil // the oldest move makes way
	}
}

// move makes a move that has been checked. A commit that gets a tag is a release from then on.
func (s *State) move(tag string, move Move) Tagged {
	done := Tagged{Tag: tag, Was: s.Tags[tag].Image()}
	s.voidCommands(tag)
	if move.Image == "" && done.Was != "" {
		s.turn(tag, func(t *Turn) { t.UndoUntil = s.Clock + undoTime })
	}
	if s.upgraded() && len(s.Tags[tag]) > 0 && move.Image == done.Was {
		s.repeat(tag, move)
	} else {
		s.Tags[tag] = s.Tags[tag].with(move)
	}
	if name, known := s.Names[move.Image]; known {
		name.Record.Commit = false
		s.setName(move.Image, name)
		done.Image = name.Record
	}
	return done
}

// movedSince reports whether a tag has moved, or an operator has confirmed it, since an image was bound.
func (s *State) movedSince(tag string, image store.Record) bool {
	return s.Turns[tag].Newest >= max(image.Seq, 1) ||
		slices.ContainsFunc(s.Tags[tag], func(m Move) bool { return max(m.Newest, s.Names[m.Image].Record.Seq) >= image.Seq })
}

// tagsByImage gives each image's tags, sorted.
func (s *State) tagsByImage() map[string][]string {
	tags := map[string][]string{}
	for _, tag := range sortedKeys(s.Tags) {
		if image := s.Tags[tag].Image(); image != "" {
			tags[image] = append(tags[image], tag)
		}
	}
	return tags
}

// NotATag is the error for using an image's name as a tag.
func NotATag(word string) error {
	return fmt.Errorf("%s is, or was, an image's name, and cannot be a tag", word)
}
