package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
)

const (
	copyPeriod = time.Second
	// copyPause is the wait before a failed copy is tried again.
	copyPause = 10 * time.Second
)

// copier brings over what peers have and this origin lacks. One goroutine runs it.
type copier struct {
	*Replica
	stocks map[string]*peerStock // by address
	// These have when each job last failed. Each round keeps only the entries that it still needs.
	failed, nextFailed map[job]time.Time
	// proof begins with the round's first copy, so that it reads a piece once, and none that the round has written.
	proof *store.Proof
	// unmended has the pieces that no peer could supply since the last round. A peer with the same damage asks for the piece in
	// its turn, which finds the damage here again, so asking anew at once would never end.
	unmended map[piece.Name]bool
}

// A job is one thing to copy from one peer.
type job struct {
	peer    string
	what    string // for the log
	digest  piece.Name
	version uint64
}

func (r *Replica) copyFromPeers() {
	c := &copier{Replica: r, stocks: map[string]*peerStock{}, unmended: map[piece.Name]bool{}}
	tick := time.NewTicker(copyPeriod)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			c.round()
		case name := <-r.damaged:
			c.repair(name)
		case <-r.ctx.Done():
			return
		}
	}
}

func (c *copier) round() {
	c.nextFailed = map[job]time.Time{}
	clear(c.unmended)
	lacking, lackingSpared := c.config.Catalog.Lacking()
	wanted := slices.Concat(lackingSpared, lacking)
	lacks := map[string]piece.Name{}
	for _, image := range wanted {
		lacks[image.Name] = image.Digest
	}
	offered := map[string]bool{} // of the removed ones
	for addr, peer := range c.config.Others {
		images, known := c.ask(addr, peer, wanted)
		for _, image := range images {
			if lacks[image.Name] == image.Digest && !c.config.Catalog.Holds(image.Name) {
				if _, err := c.config.Catalog.Image(image.Name); errors.Is(err, store.ErrRemoved) {
					offered[image.Name] = true
				}
				c.try(job{addr, "image " + image.Name, image.Digest, 0}, func() error { return c.copyImage(peer, image) })
				c.copyProfiles(addr, peer, known, image.Digest) // ahead of older images
			}
		}
		c.copyProfiles(addr, peer, known, slices.Collect(maps.Keys(known.uncopied))...)
	}
	c.lackingSpared.Store(int64(len(offered)))
	c.failed, c.proof = c.nextFailed, nil
}

// Fetch brings what the store lacks of an image from a peer.
func (r *Replica) Fetch(ctx context.Context, peer *originclient.Client, image store.Record) error {
	if err := r.fetching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.fetching.Release(1)
	return peer.CopyImage(ctx, r.config.Store, image)
}

// try runs a job unless it has just failed, and reports whether it has succeeded.
func (c *copier) try(j job, run func() error) bool {
	last, tried := c.nextFailed[j]
	if !tried {
		last, tried = c.failed[j]
	}
	if !tried || time.Since(last) >= copyPause {
		err := run()
		if err == nil {
			return true
		} else if !tried && c.ctx.Err() == nil {
			c.config.Log.Warn("cannot copy "+j.what, "peer", j.peer, "digest", j.digest, "err", err)
		}
		last = time.Now()
	}
	c.nextFailed[j] = last
	return false
}

func (c *copier) copyImage(peer *originclient.Client, image store.Record) error {
	err := c.fetchSound(peer, image)
	if err == nil {
		err = c.Shelve(image)
	}
	if err == nil {
		c.config.Log.Info("copied", "image", image.Name, "peer", peer.Origins()[0])
	}
	return err
}

// fetchSound also reads the pieces that the store had already. One that no recorded image uses has been through no check.
func (c *copier) fetchSound(peer *originclient.Client, image store.Record) (err error) {
	if c.proof == nil {
		c.proof, err = c.config.Guests.NewProof(c.config.Store)
	}
	if err != nil {
		return err
	}
	if err := c.Fetch(c.ctx, peer, image); err != nil {
		return err
	}
	damaged, err := c.proof.DamagedOld(c.ctx, image)
	if err != nil || len(damaged) == 0 {
		return err
	}
	return c.Fetch(c.ctx, peer, image)
}

func (c *copier) copyBoots(peer *originclient.Client, digest piece.Name) error {
	own, err := c.config.Library.List(digest)
	if err != nil {
		return err
	}
	want := func(theirs profile.Summary) bool {
		return !slices.ContainsFunc(own, func(s profile.Summary) bool { return s.ID == theirs.ID && s.Pieces >= theirs.Pieces })
	}
	return peer.Boots(c.ctx, digest, want, func(boot originapi.Boot) error { return c.addBoot(c.ctx, boot) })
}

// repair fetches again the pieces that reads have found damaged, starting with first.
func (c *copier) repair(first piece.Name) {
	set := map[piece.Name]bool{first: true}
	for range len(c.damaged) {
		set[<-c.damaged] = true
	}
	var refs []piece.Ref
	for name := range set {
		refs = append(refs, piece.Ref{Name: name})
	}
	_, err := c.config.Store.Lacks(c.ctx, refs) // after a passing error, the store has them again
	names := slices.DeleteFunc(slices.Collect(maps.Keys(set)), func(name piece.Name) bool { return c.unmended[name] })
	if len(names) == 0 {
		return
	}
	for _, peer := range c.config.Others {
		err = errors.Join(err, peer.CopyPieces(c.ctx, c.config.Store, names))
	}
	left := slices.DeleteFunc(slices.Clone(names), c.config.Store.Has)
	for _, name := range left {
		c.unmended[name] = true
	}
	c.config.Tasks.Sometimes(func() {
		c.config.Log.Warn("the store is damaged: run `swarmboot verify`", "pieces", len(names), "not_mended", len(left), "err", err)
	})
}
