package originapi

import (
	"context"
	"fmt"
	"log/slog"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// The paths of an upload, in the order of their use.
const (
	PathLease  = "/lease"  // a reply that stays open, and meanwhile keeps gc from the pieces of the requests that name it
	PathFind   = "/find"   // Contents -> Finds
	PathOffer  = "/offer"  // []piece.Name -> []bool: whether the origin lacks each
	PathUpload = "/upload" // pieces, see AppendPiece -> their tally, see StorePieces
	PathRelay  = "/relay"  // the same, for this origin and every other
	PathReady  = "/ready"  // store.Record -> the same with a parent, if the image is whole; the lease may then bind it
	PathShelve = "/shelve" // a bound image's catalog.Ref: the origin records that it holds the image
)

// Upload sends an image to the origins while it is being cut into pieces. It is a publish.Destination.
// After any failure a new Upload goes on from the pieces that each origin has kept.
type Upload struct {
	*transfer
	members int // origins
	first   string
	finds   *findQueue

	tags   []string // that move with the binding
	tagged []catalog.Tagged
}

// Upload starts an upload to every origin or, if least is not 0, to those that answer if they are that many.
// It waits for any gc to end. Until it is closed, gc spares its pieces.
func (c *Client) Upload(ctx context.Context, least int) (*Upload, error) {
	return c.UploadFor(ctx, least, Nobody)
}

// UploadFor is Upload for a release, which some hosts fetch as it arrives.
func (c *Client) UploadFor(ctx context.Context, least int, audience Audience) (*Upload, error) {
	q, err := c.convene(ctx, least, Purpose{})
	if err != nil {
		return nil, err
	}
	m, err := q.meet(ctx) // before the long work
	if err != nil {
		return nil, err
	}
	// Relaying needs every origin, so it is only for a command that needs them anyway.
	t, err := q.startTransfer(ctx, audience, least == 0 && m.Origins > 1 && m.Origins == len(q.origins) && m.Origins == q.copies())
	if err != nil {
		return nil, err
	}
	return &Upload{transfer: t, members: m.Origins, first: m.origin, finds: newFindQueue(t.find)}, nil
}

// Copies says how many origins take the image, and how many the farm has.
func (u *Upload) Copies() (copies, origins int) { return u.remaining().copies(), u.members }

// Find counts a piece as held if every origin has it.
func (u *Upload) Find(contents ...store.Content) []store.Found {
	return u.finds.find(contents)
}

// Image looks up a name or a tag.
func (u *Upload) Image(ctx context.Context, name string) (store.Record, error) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	q, origin := u.remaining(), u.first
	if !q.has(origin) {
		origin = q.origins[0]
	}
	return call[store.Record](ctx, u.client, origin, PathLookUp, name)
}

// CheckTags refuses, before the long work, a word that cannot be a tag.
func (u *Upload) CheckTags(ctx context.Context, tags []string) error {
	for _, tag := range tags {
		if err := store.CheckName(tag); err != nil {
			return fmt.Errorf("--tag: %w", err)
		}
		if image, err := u.Image(ctx, tag); err == nil && image.Name == tag { // the move meets any other failure
			return catalog.NotATag(tag)
		}
	}
	return nil
}

// PlanTags has Finish move some tags, in the entry that binds the name.
func (u *Upload) PlanTags(tags []string) { u.tags = tags }

// Tagged says what became of the tags.
func (u *Upload) Tagged() []catalog.Tagged { return u.tagged }

// Finish binds the name once each origin of the upload holds every piece durably. That entry of the log is the commit point:
// Finish succeeds if it is made, and fails with ErrUnknown if it may have been. The origins set the time and the order,
// and the parent if r has none.
func (u *Upload) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	if err := u.complete(); err != nil {
		return r, err
	}
	ready, err := withEach(u.remaining().Client, func(origin string) (store.Record, error) {
		record, err := call[store.Record](u.ctx, u.client, origin, u.leased(origin, PathReady), r)
		if err != nil && u.drop(origin, err) {
			err = nil
		}
		return record, err
	})
	if err != nil {
		return r, err
	}
	r, err = u.Bind(ctx, ready[u.remaining().origins[0]])
	if err != nil {
		return r, err
	}
	ref := catalog.Ref{Name: r.Name, Digest: r.Digest.String()}
	ctx, stop := linger(ctx) // an interrupted publish that succeeds must leave an image that can be tagged
	defer stop()
	if _, err := each[struct{}](ctx, u.remaining().Client, PathShelve, ref); err != nil {
		slog.Warn("the image is published, and an origin that has all of its pieces has yet to record that", "err", err)
	}
	return r, nil
}

// Bind is Finish's entry alone. For an image that is finished, it moves the tags that have been planned since.
func (u *Upload) Bind(ctx context.Context, r store.Record) (store.Record, error) {
	q := u.remaining()
	q.least = max(q.least, 1) // the pieces are durable, so an origin that is lost now does not matter
	outcome, err := q.change(ctx, catalog.Command{Bind: &catalog.Binding{Record: r, Tags: u.tags}},
		func(origin string) string { return u.leased(origin, PathChange) })
	u.tagged = outcome.Tagged
	return outcome.Image, err
}
