package prefetch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
)

const (
	// keepTries lets a full cache replace what it evicted to make room. One that drops pieces three times will never keep them.
	keepTries = 3
	// keepPoll is a quarter of the time that the cache waits before it syncs.
	keepPoll = 50 * time.Millisecond
)

// ErrNotKept means that a host's cache dropped pieces as fast as they were fetched.
var ErrNotKept = errors.New("the cache does not keep what it fetches: check that its disk works and has room")

// ErrHotTooLarge means that a host cannot be warm.
var ErrHotTooLarge = errors.New("what boots of the image read does not fit in three quarters of the host's cache: raise --cache-size")

// DurableSwarm is a swarm that can say what has reached the host's disk.
type DurableSwarm interface {
	Swarm
	// Kept reports whether the cache lists a piece, and whether that would outlast a power loss.
	Kept(name piece.Name) (listed, durable bool)
	// Renew is Has, and has the cache keep the piece as if it had just been read.
	Renew(name piece.Name) bool
	// CacheRoom is the most that the cache can hold now.
	CacheRoom() int64
	// CacheFault tells a caller who has asked again and again since some time that the cache's disk has stopped working.
	CacheFault(since time.Time) error
}

// cacheError is a failure of the host's own disk, which whoever waits must hear of.
type cacheError struct{ error }

func (e cacheError) Unwrap() error { return e.error }

// Keep returns when all of some pieces are on the host's disk at once. It fetches those that are missing.
func Keep(ctx context.Context, host DurableSwarm, refs []piece.Ref, u piece.Urgency) error {
	return watchingCache(ctx, host, func(ctx context.Context) error { return keep(ctx, host, refs, u) })
}

// KeepHot is Keep for an image's hot set, in a cache of limit bytes.
func KeepHot(ctx context.Context, host DurableSwarm, hot []piece.Ref, limit int64) error {
	if storedSize(hot) > limit*3/4 {
		return ErrHotTooLarge
	}
	return Keep(ctx, host, hot, piece.Bulk)
}

func keep(ctx context.Context, host DurableSwarm, refs []piece.Ref, u piece.Urgency) error {
	isLost := func(ref piece.Ref) bool { listed, _ := host.Kept(ref.Name); return !listed }
	for range keepTries {
		if err := getAll(ctx, host, refs, u); err != nil {
			return err
		}
		for _, ref := range refs {
			if err := awaitDisk(ctx, host, ref.Name); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(refs, isLost) {
			return nil
		}
	}
	return cacheError{ErrNotKept}
}

// awaitDisk returns when a piece is durable, or has left the cache.
func awaitDisk(ctx context.Context, host DurableSwarm, name piece.Name) error {
	for {
		if listed, durable := host.Kept(name); durable || !listed {
			return nil
		}
		if !retry.Sleep(ctx, keepPoll) {
			return ctx.Err()
		}
	}
}

// watchingCache runs work, and ends it if the cache's disk stops working: idle fetches would wait for that for ever.
func watchingCache(ctx context.Context, host DurableSwarm, work func(context.Context) error) error {
	var fault error
	var watcher sync.WaitGroup
	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	watcher.Go(func() {
		defer cancel()
		for fault == nil && retry.Sleep(ctx, time.Second) {
			if err := host.CacheFault(began); err != nil {
				fault = cacheError{err}
			}
		}
	})
	err := work(ctx)
	cancel()
	watcher.Wait()
	if err == nil {
		return nil
	}
	return cmp.Or(fault, err)
}
