package publish

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// confirmTimeout outlasts the origin's next look at its store, and an election.
const confirmTimeout = 10 * time.Second

// local is a store on this machine.
type local struct {
	*store.KeepingFinder
	store  *store.Store
	writer *store.Writer
	names  Catalogue

	ctx context.Context

	proof       func() (*store.Proof, error) // waits for ReadAhead's reading; nil if there is none
	stopReading context.CancelFunc
}

// Catalogue is what a store's origin has saved of the farm's names. Each call reads it anew.
type Catalogue interface {
	// LookUp finds a name or a tag, or fails with store.ErrNotFound.
	LookUp(name string) (store.Record, error)
	// Propose says why a record's name is not free, or returns the record to write, and whether that is the catalogue's own.
	Propose(store.Record) (_ store.Record, agreed bool, _ error)
	// MayLag reports whether other members can change names without this store's origin, which catches up when it is asked.
	MayLag() (bool, error)
	// Await returns a record that has been written as the farm has bound it, or says why it has not.
	// With a refusal, it returns the record under which the farm would keep the image.
	Await(context.Context, store.Record) (store.Record, error)
}

// noCatalogue is that of a store by itself.
type noCatalogue struct{}

func (noCatalogue) LookUp(string) (store.Record, error) { return store.Record{}, store.ErrNotFound }

func (noCatalogue) Propose(r store.Record) (store.Record, bool, error) { return r, false, nil }

func (noCatalogue) MayLag() (bool, error) { return false, nil }

func (noCatalogue) Await(_ context.Context, r store.Record) (store.Record, error) { return r, nil }

// ToStore opens a store that belongs to no farm as a destination.
func ToStore(ctx context.Context, disk vfs.FS, dir string) (Destination, error) {
	return ToFarmStore(ctx, disk, dir, noCatalogue{})
}

// ToFarmStore opens the store in a folder as a destination, which binds only the names that its catalogue allows.
func ToFarmStore(ctx context.Context, disk vfs.FS, dir string, names Catalogue) (Destination, error) {
	if dir == "" {
		return nil, errors.New("no store was given")
	}
	s, err := store.Open(disk, dir)
	if err != nil {
		return nil, err
	}
	finder, err := s.NewKeepingFinder(ctx)
	if err != nil {
		return nil, err
	}
	writer, err := s.NewWriter()
	if err != nil {
		finder.Close()
		return nil, err
	}
	return &local{KeepingFinder: finder, store: s, writer: writer, names: names, ctx: ctx}, nil
}

// Image asks the store's files only about what the catalogue has yet to take in.
func (l *local) Image(_ context.Context, name string) (store.Record, error) {
	own, ownErr := l.store.Image(name)
	record, err := l.names.LookUp(name)
	if errors.Is(err, store.ErrNotFound) || errors.Is(ownErr, store.ErrRemoved) {
		return own, ownErr
	}
	return record, err
}

func (l *local) BuildOn(ctx context.Context, name string) (store.Record, error) {
	base, err := l.Image(ctx, name)
	if err == nil {
		l.Keep(base.Digest)
	}
	return base, err
}

func (l *local) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	return l.store.Get(ctx, ref, need)
}

func (l *local) Add(name piece.Name, stored []byte, content store.Content) error {
	return l.writer.AddMade(name, stored, content)
}

func (l *local) ReadAhead(earlier piece.Name) {
	l.Keep(earlier)
	var ctx context.Context
	ctx, l.stopReading = context.WithCancel(l.ctx)
	l.proof = sync.OnceValues(func() (*store.Proof, error) {
		proof, err := l.store.NewProof()
		if err == nil {
			_, _ = proof.Damaged(ctx, store.Record{Digest: earlier, Size: index.AnySize}) // Only what the new image keeps matters.
		}
		return proof, err
	})
	go l.proof() //nolint:errcheck // reread gets the same error
}

// reread reads the pieces of an image that ReadAhead has not. Binding refuses what is found damaged.
func (l *local) reread(ctx context.Context, r store.Record) error {
	proof, err := l.proof()
	if err != nil {
		return err
	}
	if _, err := proof.Damaged(ctx, r); err != nil {
		return err
	}
	return l.checkName(ctx, r) // That reading can take minutes.
}

func (l *local) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	err := errors.Join(l.Hold(), l.writer.Commit())
	if err == nil && r.Commit && l.proof == nil { // Every commit is read before it has a name.
		l.ReadAhead(r.Digest)
	}
	if err == nil && l.proof != nil {
		err = l.reread(ctx, r)
	}
	if err == nil && r.Parent == (piece.Name{}) {
		r.Parent = l.store.Closest(ctx, r)
	}
	// Ctrl-C also kills whatever feeds a pipe, which looks like the image's end.
	err = errors.Join(err, ctx.Err())
	if err != nil {
		return store.Record{}, err
	}
	_ = l.store.Reserve(ctx) // the disk may be full before an origin first starts on it
	return l.propose(ctx, r)
}

// propose withdraws a record that the farm refuses, since a failure must share nothing. One that an earlier publish has written stays.
func (l *local) propose(ctx context.Context, r store.Record) (store.Record, error) {
	l.Keep(r.Digest) // Until Close, the origin gives the image no other name.
	if err := l.confirmRepeat(ctx, r); err != nil {
		return r, err
	}
	_, earlier := l.store.Image(r.Name)
	r, err := l.bind(ctx, r)
	if err != nil {
		return r, err
	}
	bound, refusal := l.names.Await(ctx, r)
	if refusal == nil || retry.Worthwhile(refusal) {
		return bound, refusal
	}
	kept := fmt.Errorf("%w; the farm keeps these bytes as %s", refusal, bound.Name)
	if !errors.Is(earlier, store.ErrNotFound) {
		return r, kept
	} else if err := l.store.Drop(context.WithoutCancel(ctx), r.Name); err != nil {
		return r, retry.Later(errors.Join(kept, err))
	}
	return r, refusal
}

// confirmRepeat makes sure that a name which the catalogue has is not removed. A new name needs no such check, since it goes through the log.
func (l *local) confirmRepeat(ctx context.Context, r store.Record) error {
	if _, err := l.names.LookUp(r.Name); errors.Is(err, store.ErrNotFound) {
		return nil
	}
	if lags, err := l.names.MayLag(); err != nil || !lags {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, confirmTimeout,
		retry.Later(fmt.Errorf("the store's origin has yet to confirm that %s still stands, which needs a majority", r.Name)))
	defer cancel()
	if err := l.AwaitOrigin(ctx); err != nil {
		return err
	}
	return l.checkName(ctx, r)
}

func (l *local) checkName(ctx context.Context, r store.Record) error {
	bound, err := boundTo(ctx, l, r.Name)
	if err == nil && bound != nil && bound.Digest != r.Digest {
		return store.Taken(*bound)
	}
	return err
}

// bind writes a record that the store's catalogue allows. The origin proposes it to the log.
func (l *local) bind(ctx context.Context, r store.Record) (store.Record, error) {
	release, err := l.store.LockNames(ctx)
	if err != nil {
		return r, err
	}
	defer release()
	r, agreed, err := l.names.Propose(r)
	if err != nil {
		return r, err
	} else if agreed {
		return r, l.store.Restore(r)
	}
	if err := l.store.Bind(r); err != nil {
		return r, err
	}
	return l.store.Image(r.Name)
}

func (l *local) Close() {
	if l.proof != nil {
		l.stopReading()
		_, _ = l.proof()
	}
	if l.ctx.Err() != nil {
		_ = l.writer.Commit() // for the repeat, which otherwise starts again
	}
	l.writer.Abort()
	l.KeepingFinder.Close()
	l.store.Close()
}
