package originapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

// The paths of an upload, in the order of their use.
const (
	PathLease      = "/lease"       // a reply that stays open, and meanwhile keeps gc from the pieces of the requests that name it
	PathFind       = "/find"        // Contents -> Finds
	PathFindUnread = "/find-unread" // the same, as store.Lease.FindUnread answers it
	PathReadAhead  = "/read-ahead"  // a digest: the origin reads that image, which PathReady then need not
	PathOffer      = "/offer"       // []piece.Name -> []bool: whether the origin lacks each
	PathUpload     = "/upload"      // pieces, see AppendPiece -> their tally, see StorePieces
	PathRelay      = "/relay"       // the same, for this origin and every other
	PathReady      = "/ready"       // Ready: fails with store.ErrIncomplete unless it is true; the lease may then bind the image
	PathShelve     = "/shelve"      // a bound image's catalog.Ref: the origin records that it holds the image
)

// Extent is how much of an image an origin has.
type Extent string

// The extents, in order.
const (
	Whole Extent = "whole" // every piece, durably, and none is known to be damaged
	Sound Extent = "sound" // that, and each has been written or read from the device since the lease began
)

// Ready asks an origin to check that it has an image to some extent.
type Ready struct {
	Record store.Record `json:"record"`
	Extent Extent       `json:"extent"`
}

// Upload sends an image to the origins while it is being cut into pieces. It is a publish.Destination.
// After any failure a new Upload goes on from the pieces that each origin has kept.
type Upload struct {
	*transfer
	members int // origins
	first   string
	finds   *findQueue

	tags   []string // that move once the image is safe
	tagged []catalog.Tagged

	staged   bool // the name is bound before the origins reread the image
	bootable func(store.Record)
	since    uint64 // the decision that made it bootable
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
	u := &Upload{transfer: t, members: m.Origins, first: m.origin, bootable: func(store.Record) {}}
	u.finds = newFindQueue(func(contents []store.Content) []store.Found {
		if u.staged {
			return t.find(PathFindUnread, contents)
		}
		return t.find(PathFind, contents)
	})
	return u, nil
}

// InStages has the origins reread what they hold only once a new name is bound, and has Finish call bootable at that moment.
// A piece that then proves damaged on all of them fails Finish with store.ErrIncomplete, and another Upload must bring it.
// A name that is bound already gains nothing by stages, so it gets one.
func (u *Upload) InStages(ctx context.Context, name string, bootable func(store.Record)) {
	_, err := u.Image(ctx, name) // the publish itself meets any other failure
	u.staged, u.bootable = errors.Is(err, ErrNotFound), bootable
}

// ReadAhead has the origins start to reread an image that most of the upload's pieces will come from.
// An upload in stages leaves that until it is bootable, which the reading would only delay.
func (u *Upload) ReadAhead(digest piece.Name) {
	if u.staged {
		return
	}
	for _, origin := range u.remaining().origins {
		go func() { // it ends with the upload, and Finish meets any failure
			_, _ = call[struct{}](u.ctx, u.client, origin, u.leased(origin, PathReadAhead), digest)
		}()
	}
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

// PlanTags has Finish move some tags, in the entry that makes the image safe.
func (u *Upload) PlanTags(tags []string) { u.tags = tags }

// Tagged says what became of the tags.
func (u *Upload) Tagged() []catalog.Tagged { return u.tagged }

// Finish returns once the image is safe: its name is bound, and each origin of the upload has written or read every piece.
// If it fails after the name may have been bound, it does so with ErrUnknown. The origins set the time and the order,
// and the parent if r has none.
func (u *Upload) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	if err := u.complete(); err != nil {
		return r, err
	} else if !u.staged {
		return u.finishAtOnce(ctx, r)
	} else if err := u.ready(r, Whole); err != nil {
		return r, err
	}
	r, err := u.bind(ctx, r, cmp.Or(u.quorum.least, u.remaining().copies()))
	if err != nil {
		return r, err
	}
	u.shelve(ctx, r)
	u.bootable(r)
	name := r.Name
	err = u.ready(r, Sound)
	if err == nil {
		r, err = u.Bind(ctx, r)
	}
	if err != nil {
		return r, retry.Later(unsafeError{name, err})
	}
	return r, nil
}

func (u *Upload) finishAtOnce(ctx context.Context, r store.Record) (store.Record, error) {
	if err := u.ready(r, Sound); err != nil {
		return r, err
	}
	r, err := u.Bind(ctx, r)
	if err == nil {
		u.shelve(ctx, r)
		u.bootable(r)
	}
	return r, err
}

// An unsafeError ends a publish between its stages. The origins may yet finish it, and move its tags.
type unsafeError struct {
	name  string
	cause error
}

func (e unsafeError) Unwrap() []error { return []error{ErrUnknown, e.cause} }

func (e unsafeError) Error() string {
	if errors.Is(e.cause, ErrRemoved) {
		return e.name + " was bootable, but has been removed before it was safe, so no tag has moved"
	}
	return fmt.Sprintf("%s is bootable but not known to be safe, and the same command finishes publishing it: %v", e.name, e.cause)
}

// AfterRepeat is the outcome of a publish that failed once and was repeated. No second failure takes back a name that the first try bound.
func AfterRepeat(first, second error) error {
	var unsafe unsafeError
	if second != nil && errors.As(first, &unsafe) {
		return retry.Later(unsafeError{unsafe.name, second})
	}
	return second
}

// ready fails unless each origin that the upload needs has the image to an extent.
func (u *Upload) ready(r store.Record, extent Extent) error {
	_, err := withEach(u.remaining().Client, func(origin string) (struct{}, error) {
		none, err := call[struct{}](u.ctx, u.client, origin, u.leased(origin, PathReady), Ready{r, extent})
		if err != nil && u.drop(origin, err) {
			err = nil
		}
		return none, err
	})
	if errors.Is(err, store.ErrIncomplete) {
		return retry.Later(err)
	}
	return err
}

// shelve has the origins record that they hold an image, and tell the hosts of it.
func (u *Upload) shelve(ctx context.Context, r store.Record) {
	ctx, stop := linger(ctx) // an interrupted publish that succeeds must leave an image that can be tagged
	defer stop()
	if _, err := each[struct{}](ctx, u.remaining().Client, PathShelve, catalog.Ref{Name: r.Name, Digest: r.Digest.String()}); err != nil {
		slog.Warn("the image is published, and an origin that has all of its pieces has yet to record that", "err", err)
	}
}

// Bind is Finish's last entry alone. For an image that is finished, it moves the tags that have been planned since.
func (u *Upload) Bind(ctx context.Context, r store.Record) (store.Record, error) {
	return u.bind(ctx, r, 0)
}

func (u *Upload) bind(ctx context.Context, r store.Record, rereaders int) (store.Record, error) {
	q := u.remaining()
	q.least = max(q.least, 1) // the pieces are durable, so an origin that is lost now does not matter
	outcome, err := q.change(ctx, catalog.Command{Bind: &catalog.Binding{Record: r, Tags: u.tags, Rereaders: rereaders, Since: u.since}},
		func(origin string) string { return u.leased(origin, PathChange) })
	u.tagged, u.since = outcome.Tagged, 0
	if rereaders > 0 {
		u.since = outcome.Decision
	}
	return outcome.Image, err
}
