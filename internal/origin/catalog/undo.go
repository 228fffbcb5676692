package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"swarmboot/internal/image/store"
)

// This file has the moves that depend on where a tag is: Tagging.If and Tagging.Back.
//
// A command's ID covers the retries of one process. An operator who has lost the answer starts a new process, with a new ID.
// So both moves also recognise their own result in the tag's history, and then succeed without moving the tag again.

// NoImage is the Tagging.If of a tag that must not point at any image.
const NoImage = "none"

// arrival returns the move that brought the tag to where it is, and the image that it left.
func (t Tag) arrival() (arrival Move, from string) {
	for _, move := range slices.Backward(t) {
		if move.Image != t.Image() {
			return arrival, move.Image
		}
		arrival = move
	}
	return arrival, ""
}

// previous is where the tag was before its last move that has not been undone, or "" if it had no image then.
// Undoing twice thus goes two releases back, and never returns to the release that was rolled back.
func (t Tag) previous() string {
	var stack []string
	for _, move := range t {
		if move.Back && len(stack) > 0 {
			stack = stack[:len(stack)-1]
		}
		if len(stack) == 0 || stack[len(stack)-1] != move.Image {
			stack = append(stack, move.Image)
		}
	}
	if len(stack) < 2 {
		return ""
	}
	return stack[len(stack)-2]
}

// matches reports whether a condition names an image, which is "" for none.
func (s *State) matches(condition Ref, image string) bool {
	return condition.Name == cmp.Or(image, NoImage) && condition.Allows(s.Names[image].Record.Digest)
}

// repeats reports whether the tag is where it is because of a tagging like this one.
func (s *State) repeats(t Tagging) bool {
	moves := s.Tags[t.Tag]
	arrival, from := moves.arrival()
	switch {
	case t.If.Name == "":
		return t.Back && moves.last().Back
	case len(moves) == 0 || !s.matches(t.If, from):
		return false
	case t.Back:
		return arrival.Back
	default:
		return cmp.Or(s.Tags[t.Image.Name].Image(), t.Image.Name) == arrival.Image && t.Image.Allows(s.Names[arrival.Image].Record.Digest)
	}
}

// checkCondition fails unless the tag is where Tagging.If says.
func (s *State) checkCondition(t Tagging) error {
	switch image := s.Tags[t.Tag].Image(); {
	case t.If.Name == "" || s.matches(t.If, image):
		return nil
	case image == t.If.Name:
		return fmt.Errorf("%s stays as it is: %w", t.Tag, t.If.Check(s.Names[image].Record))
	default:
		return fmt.Errorf("%s stays as it is, since it points at %s, and --if says %.200s", t.Tag, cmp.Or(image, "no image"), t.If.Name)
	}
}

// undoTarget returns the image that a tag goes back to. It never fails with ErrLate, since a command that began again would undo a
// move that its operator has not seen.
func (s *State) undoTarget(c Command, tag string) (store.Record, error) {
	moves := s.Tags[tag]
	switch {
	case len(moves) == 0:
		return store.Record{}, fmt.Errorf("tag %s: %w", tag, store.ErrNotFound)
	case moves.movedAfter(c.Began) || s.promisedAfter(tag, c.Began):
		return store.Record{}, fmt.Errorf("nothing was undone, since another command has just moved %s: see `swarmboot tags %[1]s`", tag)
	case moves.previous() == "":
		return store.Record{}, fmt.Errorf("%s has no earlier image to go back to; `swarmboot untag %[1]s` deletes it", tag)
	}
	image, err := s.image(moves.previous())
	if err != nil {
		return image, fmt.Errorf("%s cannot go back, so name one of the images in `swarmboot tags %[1]s`: %w", tag, err)
	}
	return image, nil
}

// Target returns the image that a tagging would point its tag at.
func (c *Catalog) Target(t Tagging) (store.Record, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if t.Back {
		return c.state.image(c.state.Tags[t.Tag].previous())
	}
	return c.state.lookUp(t.Image.Name)
}
