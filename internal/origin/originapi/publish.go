package originapi

import (
	"context"
	"maps"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// Upload sends an image to the origins while it is being cut into pieces. It is a publish.Destination.
// After any failure a new Upload goes on from the pieces that each origin has kept.
type Upload struct {
	*transfer
	farm    *Client
	members int
	finds   *findQueue

	tag      string          // see PlanTag
	finished *catalog.Tagged // a commit's last step
}

// Upload starts an upload to every origin or, if least is not 0, to those that answer if they are that many.
// It waits for any gc to end. Until it is closed, gc spares its pieces.
func (c *Client) Upload(ctx context.Context, least int) (*Upload, error) {
	return c.UploadFor(ctx, least, Nobody)
}

// UploadFor is Upload for a release, which some hosts fetch as it arrives.
func (c *Client) UploadFor(ctx context.Context, least int, audience Audience) (*Upload, error) {
	q, err := c.convene(ctx, least)
	if err != nil {
		return nil, err
	}
	members, err := order[int](ctx, q, PathMeet, struct{}{})
	if err != nil {
		return nil, err
	}
	// A command that needs every origin also needs them to reach each other, so relaying adds no way to fail.
	t, err := q.startTransfer(ctx, audience, least == 0 && members > 1 && members == len(q.origins) && members == q.copies())
	if err != nil {
		return nil, err
	}
	return &Upload{transfer: t, farm: c, members: members, finds: newFindQueue(t.find)}, nil
}

// Copies says how many origins take the image, and how many the farm has.
func (u *Upload) Copies() (copies, origins int) {
	copies = u.remaining().copies()
	if u.finished != nil {
		copies = min(copies, u.finished.Copies)
	}
	return copies, u.members
}

// copies counts an origin once, even if it was named by two addresses.
func (q quorum) copies() int { return q.copiesAmong(slices.Collect(maps.Values(q.Runs))) }

func (q quorum) copiesAmong(some []string) int {
	runs := map[string]bool{}
	for _, origin := range q.origins {
		if slices.Contains(some, q.Runs[origin]) {
			runs[q.Runs[origin]] = true
		}
	}
	return len(runs)
}

// Find counts a piece as held if every origin has it.
func (u *Upload) Find(contents ...store.Content) []store.Found {
	return u.finds.find(contents)
}

// Image looks up a name or a tag.
func (u *Upload) Image(ctx context.Context, name string) (store.Record, error) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	return call[store.Record](ctx, u.client, u.remaining().origins[0], PathLookUp, name)
}
