package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// turnPatience is how long a command waits for others to be decided.
const turnPatience = 30 * time.Second

// awaitFarm keeps an origin that knows no other from deciding until the rest of its farm, if it has one, has had time to call.
// One that is told that it is alone founds no farm that would turn away the hosts of the one that it may belong to.
func (o *Origin) awaitFarm(ctx context.Context) error {
	founding := o.catalog.Farm() == "" && o.catalog.Origins() == 1
	if founding || o.catalog.Solitary() {
		o.awaitHosts(ctx)
	}
	if host := o.visits.ofSeveralOrigins(); founding && host != "" && !o.catalog.Solitary() && o.catalog.Origins() == 1 {
		return retry.Later(fmt.Errorf("its store is new and --peers names no other origin, but host %s is of a farm with several: "+
			"give it every origin's address or, for a new farm, restart the nodes with only this one in --origins", host))
	}
	return ctx.Err()
}

// obey makes a handler of a function that carries out an order. It runs that again while the catalogue is busy.
func obey[T, Reply any](f func(context.Context, catalog.Quorum, T) (Reply, error)) handler {
	return answer(func(r *http.Request, order originapi.Order[T]) (reply Reply, err error) {
		if len(order.Quorum.Runs) > originapi.MaxOrigins {
			return reply, refused("a farm has at most %d origins", originapi.MaxOrigins)
		}
		began, backoff := time.Now(), retry.Backoff{Pause: 4 * time.Millisecond, Max: 200 * time.Millisecond}
		for {
			reply, err = f(r.Context(), order.Quorum, order.What)
			if !errors.Is(err, catalog.ErrBusy) || time.Since(began) > turnPatience || !retry.Sleep(r.Context(), rand.N(backoff.Next())) {
				return reply, err
			}
		}
	})
}

func (o *Origin) giveRun(*http.Request, struct{}) (string, error) { return o.catalog.Run, nil }

func (o *Origin) lookUp(_ *http.Request, name string) (store.Record, error) {
	o.notice(name)
	return o.catalog.LookUp(name)
}

// notice does not leave an image that another process has just published to the next look.
func (o *Origin) notice(name string) {
	if !o.catalog.Holds(name) {
		if _, err := o.store.Image(name); err == nil {
			_ = o.look() // the next one logs any failure
		}
	}
}

func (o *Origin) meet(ctx context.Context, q catalog.Quorum, _ struct{}) (int, error) {
	err := o.catalog.Check(ctx, q)
	return o.catalog.Origins(), err
}

// freeing marks the orders that lead to room on a full disk.
func freeing[T, Reply any](o *Origin, f func(context.Context, catalog.Quorum, T) (Reply, error)) handler {
	h := obey(f)
	return func(w http.ResponseWriter, r *http.Request) error {
		defer o.catalog.Freeing()()
		return h(w, r)
	}
}

// A binding is the catalogue's Bind or Begin.
type binding = func(context.Context, catalog.Quorum, store.Record) (store.Record, error)

// bindRelease takes a commit's record only as a repeat, since hosts may attach what it binds before the command has succeeded.
func (o *Origin) bindRelease(ctx context.Context, q catalog.Quorum, record store.Record) (store.Record, error) {
	if _, err := o.catalog.Image(record.Name); record.Commit && errors.Is(err, store.ErrNotFound) {
		return record, retry.Later(errors.New("upgrade this host first: its release can share a commit that fails"))
	}
	return o.bind(ctx, q, record, o.catalog.Bind)
}

func (o *Origin) beginCommit(ctx context.Context, q catalog.Quorum, record store.Record) (store.Record, error) {
	return o.bind(ctx, q, record, o.catalog.Begin)
}

// claim takes in what `publish --store` has made of a word, and keeps it waiting until release.
// A disk that cannot be locked cannot be published into either.
func (o *Origin) claim(ctx context.Context, word string) (release func()) {
	release, err := o.store.ShareNames(ctx)
	if err != nil {
		release = func() {}
	}
	o.notice(word)
	return release
}

// bind gives an uploaded image its name. Every origin has the name before any offers the image.
func (o *Origin) bind(ctx context.Context, q catalog.Quorum, record store.Record, bind binding) (_ store.Record, err error) {
	from := callerOf(ctx)
	if err := cmp.Or(record.Check(), from.MayAdd(record.Name)); err != nil {
		return record, refused("%w", err)
	}
	if !record.Commit && from.Role == keys.Contributor { // or it could push the releases out of --keep-last
		record.Commit, bind = true, o.catalog.Contribute
	}
	if err := o.awaitFarm(ctx); err != nil {
		return record, err
	}
	if unpin, err := o.store.Pin(ctx); err == nil { // the publisher's lease ends if it dies, and the name may still be bound
		defer unpin()
	}
	o.notice(record.Name)
	if _, err := o.catalog.Image(record.Name); errors.Is(err, store.ErrNotFound) {
		if err := o.checkUploaded(ctx, q, record); err != nil {
			return record, err
		}
		if _, unknown := o.store.ByDigest(record.Parent); unknown != nil {
			record.Parent, err = o.store.Closest(ctx, record, o.isRelease)
			if err != nil {
				return record, err
			}
		}
	}
	record.Published = time.Now().UTC()
	defer o.claim(ctx, record.Name)()
	return bind(ctx, q, record)
}

// checkUploaded fails unless the store has an image whole. A publisher that has stalled may have lost its lease, and then pieces.
func (o *Origin) checkUploaded(ctx context.Context, q catalog.Quorum, record store.Record) error {
	missing, err := o.store.Missing(ctx, record)
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("%d pieces of %s have gone since they were offered, so publish it again", len(missing), record.Name)
	}
	if err != nil && q.Min > 0 { // another origin may have them
		return fmt.Errorf("%w; %w", err, catalog.ErrUnfit)
	}
	return retry.Later(err)
}

// finishCommit lets hosts attach a commit, and moves its tag in the same change. Once that is made, the reply
// says which origins have heard of it, and is no error.
func (o *Origin) finishCommit(ctx context.Context, q catalog.Quorum, t catalog.Tagging) (done originapi.Finished, err error) {
	from := callerOf(ctx)
	if err := from.MayAdd(t.Image.Name); err != nil {
		return done, refused("%w", err)
	} else if t.Tag != "" && from.Role == keys.Contributor {
		return done, refused("a contributor's key may not move a tag")
	}
	if t.Tag == "" {
		done.Tagged, err = o.catalog.Finish(ctx, q, t.Image)
	} else {
		done.Tagged, err = o.tag(ctx, q, t)
	}
	if catalog.Made(err) {
		done.Runs = done.Told
		_ = o.markFinished() // the timer logs any failure
		return done, nil
	}
	return done, err
}

// offerImage ends a publish, once the name is bound.
func (o *Origin) offerImage(r *http.Request, ref catalog.Ref) (none struct{}, _ error) {
	if err := callerOf(r.Context()).MayAdd(ref.Name); err != nil {
		return none, refused("%w", err)
	}
	record, err := o.catalog.Image(ref.Name)
	if errors.Is(err, store.ErrNotFound) {
		return none, retry.Later(err) // it has lost its disk since
	}
	if err := cmp.Or(err, ref.Check(record)); err != nil {
		return none, err
	}
	if !record.Commit && o.enter() { // a release's plan is compiled while the store checks that it has every piece
		go func() {
			defer o.tasks.Done()
			_, _ = o.library.Plan(o.ctx, record) // whoever needs it hears of any failure
		}()
	}
	if err := o.shelve(record); errors.Is(err, store.ErrIncomplete) {
		return none, retry.Later(err) // a piece that the upload relied on has since been found damaged
	} else if err != nil {
		return none, err
	}
	o.audit(r.Context(), "published", "image", record.Name, "digest", record.Digest)
	return none, nil
}

// shelve records that the store holds an image whole, and offers it to the hosts.
// It returns only once gc has the room to free it again, for the disk may fill at any moment.
func (o *Origin) shelve(record store.Record) error {
	record.Unfinished = o.catalog.Unfinished(record)
	var reserving sync.WaitGroup
	defer reserving.Wait()
	reserving.Go(func() { _ = o.keepRoom() }) // the timer logs any failure
	if err := o.store.WithSpareRoom(func() error { return o.store.Restore(record) }); err != nil {
		return err
	}
	o.census.sawWhole(record.Digest)
	err := o.look()
	_ = o.catalog.SaveHosts() // or else the first attach will
	return err
}

func (o *Origin) tag(ctx context.Context, q catalog.Quorum, t catalog.Tagging) (catalog.Tagged, error) {
	if err := o.awaitFarm(ctx); err != nil {
		return catalog.Tagged{}, err
	}
	if t.Image.Name == "" { // a tag keeps its image from rm
		defer o.catalog.Freeing()()
	}
	o.notice(t.Image.Name)
	o.awaitFirstCount()
	defer o.claim(ctx, t.Tag)()
	t.At = time.Now().UTC()
	done, err := o.catalog.Tag(ctx, q, t)
	if catalog.Made(err) && !done.Stayed && done.Standing == nil {
		o.audit(ctx, "tagged", "tag", t.Tag, "image", done.Image.Name, "was", done.Was)
	}
	return done, err
}

func (o *Origin) remove(ctx context.Context, q catalog.Quorum, names []string) ([]catalog.Listing, error) {
	for _, name := range names {
		if err := store.CheckName(name); err != nil {
			return nil, refused("%w", err)
		}
		o.notice(name)
	}
	if err := o.awaitFarm(ctx); err != nil {
		return nil, err
	}
	removed, err := o.catalog.Remove(ctx, q, names)
	if catalog.Made(err) {
		o.audit(ctx, "removed", "images", names)
	}
	return removed, err
}

func (o *Origin) retire(ctx context.Context, q catalog.Quorum, rule catalog.Retention) (catalog.Retired, error) {
	o.awaitHosts(ctx)
	if err := errors.Join(o.awaitFarm(ctx), o.look()); err != nil {
		return catalog.Retired{}, err
	}
	old, err := o.catalog.Retire(ctx, q, rule)
	if catalog.Made(err) && !rule.DryRun && len(old.Removed) > 0 {
		o.audit(ctx, "removed", "images", old.Removed)
	}
	return old, err
}

func (o *Origin) who(_ *http.Request, who string) (hosts []originapi.KnownHost, _ error) {
	records := slices.Concat(o.catalog.Held())
	for id, host := range o.catalog.Hosts() {
		if id != who && host.Addr != who {
			continue
		}
		known := originapi.KnownHost{ID: id, Version: host.Version, Up: o.visits.up()[id]}
		for _, digest := range host.Uses {
			name := digest.String()[:catalog.ShortDigest]
			if i := slices.IndexFunc(records, func(r store.Record) bool { return r.Digest == digest }); i >= 0 {
				name = records[i].Name
			}
			known.Images = append(known.Images, name)
		}
		hosts = append(hosts, known)
	}
	return hosts, nil
}

func (o *Origin) forget(ctx context.Context, q catalog.Quorum, gone originapi.Forgetting) (was originapi.Forgotten, err error) {
	was.Host = len(gone.Hosts) > 0
	if was.Host {
		if err := o.awaitFarm(ctx); err != nil {
			return originapi.Forgotten{}, err
		}
		err = o.catalog.ForgetHosts(ctx, q, gone.Hosts, gone.Seen)
	} else {
		was.Origin, err = o.catalog.ForgetOrigin(ctx, gone.Addr)
	}
	if catalog.Made(err) && (was.Host || was.Origin) {
		o.audit(ctx, "forgot", "addr", gone.Addr)
	}
	if err == nil {
		was.Host = o.unlist(gone.Addr) || was.Host
	}
	return was, err
}
