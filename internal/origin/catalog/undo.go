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
// Once the tag has moved on, the repeat of a plain rollback looks like a new one. So an operator's program acknowledges the result,
// and until it has, a further rollback must name its image.

// NoImage is the Tagging.If of a tag that must not point at any image. With a digest, it means an image of that name.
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
	if image == NoImage && condition.Digest == "" && s.upgraded() {
		return false
	}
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
		return t.Target(s.Tags) == arrival.Image && t.Image.Allows(s.Names[arrival.Image].Record.Digest)
	}
}

// repeatTagging answers a repeat. It fails if a publish has been promised the tag since, as it would once that has moved it.
func (s *State) repeatTagging(c Command, t Tagging) ([]Tagged, error) {
	if heir := s.heir(t.Tag).Record.Name; heir != "" && s.upgraded() {
		return nil, fmt.Errorf("an earlier command has done that, and the publish of %s is now to move %s: see `swarmboot tags %[2]s`", heir, t.Tag)
	} else if !s.overtaken(c, t.Tag) {
		s.voidCommands(t.Tag)
		s.noteRollback(t)
	}
	arrival, from := s.Tags[t.Tag].arrival()
	return []Tagged{{Tag: t.Tag, Image: s.Names[arrival.Image].Record, Was: from, Repeat: true}}, nil
}

// noteRollback remembers a rollback that names no image, until it is acknowledged or one that does follows.
func (s *State) noteRollback(t Tagging) {
	if !t.Back {
		return
	}
	s.turn(t.Tag, func(turn *Turn) {
		turn.Unanswered = 0
		if t.If.Name == "" && t.Answers {
			turn.Unanswered = s.History.Decided
		}
	})
}

func (s *State) acknowledge(c Command) {
	if rollback := s.Turns[c.Answered].Unanswered; rollback > 0 && rollback <= c.Began {
		s.turn(c.Answered, func(t *Turn) { t.Unanswered = 0 })
	}
}

// checkCondition fails unless the tag is where Tagging.If says.
func (s *State) checkCondition(t Tagging) error {
	switch image := s.Tags[t.Tag].Image(); {
	case t.If.Name == "" || s.matches(t.If, image):
		return nil
	case image == t.If.Name && t.If.Digest == "":
		return fmt.Errorf("%s stays as it is, since it points at an image that is named %s: to mean that one, add its digest", t.Tag, image)
	case image == t.If.Name:
		return fmt.Errorf("%s stays as it is: %w", t.Tag, t.If.Check(s.Names[image].Record))
	default:
		return fmt.Errorf("%s stays as it is, since it points at %s, and --if says %.200s", t.Tag, cmp.Or(image, "no image"), t.If.Name)
	}
}

// undoTarget returns the image that a tag goes back to. It never fails with ErrLate, since a command that began again would undo a
// move that its operator has not seen.
func (s *State) undoTarget(c Command, t Tagging) (store.Record, error) {
	tag, moves := t.Tag, s.Tags[t.Tag]
	switch {
	case len(moves) == 0:
		return store.Record{}, fmt.Errorf("tag %s: %w", tag, store.ErrNotFound)
	case s.overtaken(c, tag):
		return store.Record{}, fmt.Errorf("nothing was undone, since another command has just moved %s: see `swarmboot tags %[1]s`", tag)
	case t.If.Name == "" && s.Turns[tag].Unanswered > 0:
		return store.Record{}, fmt.Errorf("nothing was undone, since this may repeat an interrupted rollback, after which %s has moved: "+
			"to undo that move too, add `--if %s`", tag, cmp.Or(moves.Image(), NoImage))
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
	return c.state.image(t.Target(c.state.Tags))
}

// Target names the image that a tagging would point its tag at, given the farm's tags.
func (t Tagging) Target(tags map[string]Tag) string {
	if t.Back {
		return tags[t.Tag].previous()
	}
	return cmp.Or(tags[t.Image.Name].Image(), t.Image.Name)
}
