package origin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/index"
	"swarmboot/internal/origin/peers"
	"swarmboot/internal/piece"
	"swarmboot/internal/profile"
	"swarmboot/internal/store"
)

const (
	copyPeriod = 250 * time.Millisecond
	// copyPause is the wait before a failed copy is tried again.
	copyPause = 10 * time.Second
)

// copier brings over what peers have and this origin lacks. One goroutine runs it, so nothing is copied twice.
type copier struct {
	*Origin
	// Each round keeps only the entries that it still needs.
	done, nextDone map[job]attempt
}

// A job is one thing to copy from one peer.
type job struct {
	peer    string
	what    string // for the log
	digest  piece.Name
	version uint64
}

type attempt struct {
	at  time.Time
	err error
}

func (o *Origin) copyFromPeers() {
	c := &copier{Origin: o}
	tick := time.NewTicker(copyPeriod)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			c.round()
		case name := <-o.damaged:
			c.repair(name)
		case <-o.ctx.Done():
			return
		}
	}
}

func (c *copier) round() {
	c.nextDone = map[job]attempt{}
	for _, peer := range c.peers.Heard(false) {
		// Between two origins that both await a third, either may have a name that the third has removed.
		if len(c.peers.Awaited()) > 0 && len(peer.Notes.Awaited) > 0 {
			continue
		}
		listed := map[piece.Name]bool{}
		for _, image := range slices.Backward(peer.Notes.Images) { // the newest is likeliest to be booted
			listed[image.Digest] = true
			own := c.catalog.Load()
			if own.names[image.Name] != image.Digest {
				c.try(job{peer.Addr, "image " + image.Name, image.Digest, 0}, func() error { return c.copyImage(peer, image) })
			}
			if version := peer.Notes.Profiles[image.Digest]; version != 0 && c.catalog.Load().digests[image.Digest] {
				c.try(job{peer.Addr, "the profile of " + image.Name, image.Digest, version}, func() error { return c.copyBoots(peer, image.Digest) })
			}
		}
		for digest := range peer.Notes.Holds {
			if !listed[digest] {
				c.try(job{peer.Addr, "a removed image that is in use", digest, 0}, func() error {
					return peer.Client.CopyImage(c.ctx, c.store, store.Record{Digest: digest, Size: index.AnySize})
				})
			}
		}
	}
	c.done = c.nextDone
}

// try runs a job unless it has succeeded, or has just failed.
func (c *copier) try(j job, run func() error) {
	last, tried := c.done[j]
	if !tried || last.err != nil && time.Since(last.at) >= copyPause {
		err := run()
		if err != nil && last.err == nil && c.ctx.Err() == nil {
			c.log.Warn("cannot copy "+j.what, "peer", j.peer, "digest", j.digest, "error", err)
		}
		last = attempt{time.Now(), err}
	}
	c.nextDone[j] = last
}

func (c *copier) copyImage(peer peers.Peer, image store.Record) error {
	switch err := c.checkFree(image); {
	case errors.Is(err, store.ErrRemoved):
		return nil
	case errors.Is(err, store.ErrTaken):
		return fmt.Errorf("the origins disagree, and only removing the name settles it: %w", err)
	}
	err := peer.Client.CopyImage(c.ctx, c.store, image)
	if err == nil {
		err = c.store.Restore(image)
	}
	if err == nil {
		c.log.Info("copied", "image", image.Name, "peer", peer.Addr)
		c.announce()
	}
	return err
}

func (c *copier) copyBoots(peer peers.Peer, digest piece.Name) error {
	own, err := c.library.List(digest)
	if err != nil {
		return err
	}
	want := func(theirs profile.Summary) bool {
		return !slices.ContainsFunc(own, func(s profile.Summary) bool { return s.ID == theirs.ID && s.Pieces >= theirs.Pieces })
	}
	return peer.Client.Boots(c.ctx, digest, want, func(boot farm.Boot) error { return c.addBoot(c.ctx, boot) })
}

// repair fetches again the pieces that reads have found damaged, starting with first.
func (c *copier) repair(first piece.Name) {
	set := map[piece.Name]bool{first: true}
	for range len(c.damaged) {
		set[<-c.damaged] = true
	}
	names := slices.Collect(maps.Keys(set))
	var err error
	for _, peer := range c.peers.Heard(false) {
		err = errors.Join(err, peer.Client.CopyPieces(c.ctx, c.store, names))
	}
	c.diskTrouble.Do(func() {
		c.log.Warn("the store is damaged: run `swarmboot verify`",
			"pieces", len(set), "not_mended", len(slices.DeleteFunc(names, c.store.Has)), "error", err)
	})
}
