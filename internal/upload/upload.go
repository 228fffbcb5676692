package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// Options say how an upload goes. The zero value needs every origin, is shown to no host, and has one stage.
type Options struct {
	Least int // origins that must take it; 0 = all
	// Audience is the hosts that fetch the image meanwhile. If that is everyone, the tags wait until they are warm.
	Audience originapi.Audience
	// Commit has it give way to releases.
	Commit bool

	// Name is the image's. Only the next two need it.
	Name string
	// RereadLater has the origins read the pieces that they hold in the background, and binds a new name once each piece has been read by one.
	// If a piece proves damaged on all of them, Finish fails with store.ErrIncomplete, and another upload must bring it.
	// An early upload has them read as it finds them.
	RereadLater bool
	// Recipes lets new pieces of the default codec leave out the blocks that the origins have, if RereadLater is in effect.
	// If one does not give its piece, the upload fails in the same way.
	Recipes bool
	// SlowLinks tries recipes for every batch, and does not wait until one has been slow. It is for tests, whose links have no speed.
	SlowLinks bool
	// Early binds the name before the pieces are sent, so guests boot during the upload. It is off by default, since their reads
	// then wait for a publisher that has died. Turn it on if much of an image is new, or the link is slow. See journal/early-publish.md.
	Early bool
	// Bootable, if set, is called once hosts can attach the image.
	Bootable func(store.Record)
}

// Upload sends an image to the origins while it is being cut into pieces. It is a publish.Destination.
// After any failure a new Upload goes on from the pieces that each origin has kept.
type Upload struct {
	*transfer
	meeting  originclient.Meeting
	finds    *findQueue
	early    *early // nil unless Options.Early
	staged   bool   // the image is bootable before it is safe
	lending  bool   // it is bootable before the origins have its pieces
	bootable func(store.Record)

	name      string
	base      string         // see catalog.Binding
	lookedUp  sync.Map       // store.Record, by digest
	baseCheck errgroup.Group // fails unless every origin has a sound copy of an early upload's base

	tags   []string // that move once the image is safe
	warms  bool     // and once the hosts are warm
	since  uint64   // see catalog.Binding
	tagged []catalog.Tagged
}

// Start waits for any gc to end. Until the upload is closed, gc spares its pieces.
func Start(ctx context.Context, client *originclient.Client, options Options) (*Upload, error) {
	q, m, err := client.Meet(ctx, options.Least) // before the long work
	if errors.Is(err, originclient.ErrSilent) && options.Least == 0 && len(client.Origins()) > 1 {
		return nil, fmt.Errorf("every origin must take the image, unless you give --min-origins: %w", err)
	} else if err != nil {
		return nil, err
	}
	// Relaying needs every origin, so it is only for a command that needs them anyway.
	t, err := startTransfer(ctx, q, options, options.Least == 0 && m.Origins > 1 && m.Origins == len(q.Origins()) && m.Origins == q.Copies())
	if err != nil {
		return nil, err
	}
	u := &Upload{transfer: t, meeting: m, name: options.Name, bootable: options.Bootable,
		staged: options.Early, warms: options.Audience == originapi.Everyone}
	if u.bootable == nil {
		u.bootable = func(store.Record) {}
	}
	if options.RereadLater && !options.Early {
		_, err := u.Image(ctx, options.Name) // one stage is right whatever the name means
		u.staged = errors.Is(err, store.ErrNotFound)
	}
	unread := u.staged && !options.Early // which binds its name before the end
	if unread && options.Recipes {
		t.allowRecipes(options.SlowLinks)
	}
	u.finds = newFindQueue(func(contents []store.Content) []store.Found { return t.find(contents, unread) })
	if options.Early {
		u.early, err = t.startEarly()
	}
	if err != nil {
		u.Close()
		return nil, err
	}
	return u, nil
}

// Copies says how many origins take the image, and how many the farm has.
func (u *Upload) Copies() (copies, origins int) { return u.remaining().Copies(), u.meeting.Origins }

// Find counts a piece as held if every origin has it.
func (u *Upload) Find(contents ...store.Content) []store.Found { return u.finds.find(contents) }

// Add takes a piece for the origins that lack it. Unless the upload is early, it blocks while they are behind.
func (u *Upload) Add(name piece.Name, stored []byte, content store.Content) error {
	switch {
	case !u.seen.add(name):
	case u.early != nil:
		u.early.add(name, stored, content)
	default:
		u.queue(name, stored, content, false)
	}
	return context.Cause(u.ctx)
}

// Get reads a piece from the first origin that has a sound copy.
func (u *Upload) Get(ctx context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	return u.remaining().Piece(ctx, ref.Name)
}

// Image looks up a name or a tag. Any origin that answers has the farm's word, so one that fails is passed over.
func (u *Upload) Image(ctx context.Context, name string) (_ store.Record, failures error) {
	q := u.remaining()
	origins := q.Origins()
	if i := slices.Index(origins, u.meeting.Origin); i > 0 {
		origins[0], origins[i] = origins[i], origins[0]
	}
	for _, origin := range origins {
		image, err := q.LookUp(ctx, origin, name)
		if !retry.Worthwhile(err) {
			u.lookedUp.Store(image.Digest, image)
			return image, err
		}
		failures = errors.Join(failures, err)
	}
	return store.Record{}, failures
}

// ReadAhead has the origins start to reread an image that most of the upload's pieces will come from.
// An early upload waits for their verdict, since it cannot lend those pieces.
func (u *Upload) ReadAhead(digest piece.Name) {
	found, _ := u.lookedUp.Load(digest)
	base, _ := found.(store.Record) // an origin refuses a zero record
	for _, origin := range u.remaining().Origins() {
		if u.early != nil {
			u.baseCheck.Go(func() error { return u.lease(origin).Ready(u.dealWith(u.ctx, origin), base, originapi.Sound) })
		} else {
			u.background.Go(func() { _ = u.lease(origin).ReadAhead(u.ctx, digest, u.staged) }) // Finish meets any failure
		}
	}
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

// PlanTags has Finish promise some tags in its first entry, and move them in its last.
func (u *Upload) PlanTags(tags []string) { u.tags = tags }

// Tagged says what became of the tags.
func (u *Upload) Tagged() []catalog.Tagged { return u.tagged }
