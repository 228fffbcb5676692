package originclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// Tagged is what became of a tag, and how many of the farm's origins hold its image whole. Without an image, it counts those that answered.
type Tagged struct {
	catalog.Tagged
	Copies  int `json:"copies"`
	Origins int `json:"origins"`
}

// Tag moves a tag. That needs a majority of the members, and one origin that holds the image, or as many as least.
// Acknowledge must follow a rollback that names no image.
func (c *Client) Tag(ctx context.Context, t catalog.Tagging, least int) (Tagged, error) {
	t.Answers = t.Back
	deletes := t.Image.Name == "" && !t.Back
	q, err := c.convene(ctx, cmp.Or(least, 1), originapi.Purpose{Freeing: deletes}) // a tag keeps its image from rm
	if err != nil {
		return Tagged{}, err
	}
	if least > 1 && !deletes {
		all, silent := q.List(ctx)
		target := t.Target(all.Tags)
		if copies, listed := holders(all, target); copies < least && (listed || silent != nil) {
			return Tagged{}, retry.Later(errors.Join(tooFewCopies(target, copies, least), silent))
		}
	}
	outcome, err := q.change(ctx, catalog.Command{Tag: &t}, nil)
	if err != nil {
		return Tagged{}, err
	}
	done := Tagged{outcome.Tagged[0], q.Copies(), q.Copies() + len(c.origins) - len(q.origins)}
	if deletes || done.Copies == 1 {
		return done, nil
	}
	done.Copies = max(1, q.countCopies(ctx, done.Image.Name, least)) // the origin that took the command has checked its own
	if done.Copies < least {                                         // another tag, which named the image, has moved meanwhile
		return done, retry.Later(fmt.Errorf("%s has moved, but %w", t.Tag, tooFewCopies(done.Image.Name, done.Copies, least)))
	}
	return done, nil
}

// countCopies waits only briefly for origins that the command does not need.
func (q Quorum) countCopies(ctx context.Context, image string, least int) int {
	limit := quorumGrace
	if least > 1 {
		limit = callTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	all, _ := q.List(ctx, image) // an origin that is silent does not count
	copies, _ := holders(all, image)
	return copies
}

func holders(all originapi.Overview, name string) (count int, listed bool) {
	for _, image := range all.Images {
		if image.Name == name && !image.Removed {
			return len(image.Origins), true
		}
	}
	return 0, false
}

func tooFewCopies(image string, copies, least int) error {
	return fmt.Errorf("image %s is whole on only %d of the %d origins that --min-origins asks for: wait for its copy, or repeat its publish", image, copies, least)
}

// Acknowledge tells the farm that the operator has the result of a tag's rollback, and so will not repeat it.
// If the farm does not hear that, it only asks for the next rollback to name its image.
func (c *Client) Acknowledge(ctx context.Context, tag string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if q, err := c.convene(ctx, 1, originapi.Purpose{}); err == nil {
		_, _ = q.change(ctx, catalog.Command{Answered: tag}, nil)
	}
}
