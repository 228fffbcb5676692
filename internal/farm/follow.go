package farm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"swarmboot/internal/grid"
	"swarmboot/internal/piece"
	"swarmboot/internal/retry"
	"swarmboot/internal/store"
)

const (
	reportPeriod = time.Second      // while the report changes
	repeatPeriod = 30 * time.Second // while it does not
	// A host that cannot check in tries again after a pause that grows between these.
	minPause = 20 * time.Millisecond
	maxPause = time.Second
)

// Follower is a host's side of Follow. Any of its functions may be nil.
type Follower struct {
	Self grid.Member
	// Known is the roster from before a restart. It stands until an origin knows better.
	Known []grid.Member
	// Report is called about once a second for each origin, perhaps concurrently.
	Report func() Report
	// OnRoster receives each new roster, sorted by address, with Self always up. It may keep the slice.
	OnRoster func([]grid.Member)
	// OnImages receives the newest images, oldest first, whenever they change.
	OnImages func([]store.Record)
	// Removed is how many removed names the host knows from before a restart.
	Removed int
	// OnRemoved receives removed names, perhaps again and concurrently.
	OnRemoved func([]string)
	// Remembered lists images for gc to spare; see Pulse. It is called like Report.
	Remembered func() []piece.Name
	Log        *slog.Logger
}

// Follow checks in with every origin, and keeps trying those that are down, until ctx ends.
// The origins then mark the host Down. OnRoster and OnImages are called one at a time.
func (c *Client) Follow(ctx context.Context, f Follower) {
	f.Log = cmp.Or(f.Log, slog.Default())
	hello := Hello{Self: f.Self, Run: c.holds.identify(f.Self.Addr)}
	merged := newMerger(f)
	c.sawTombstones(f.Removed)
	var all sync.WaitGroup
	for _, origin := range c.origins {
		all.Go(func() {
			pause, complaint := minPause, ""
			for {
				err := c.checkIn(ctx, origin, hello, f, func(u Update) {
					if complaint != "" {
						f.Log.Info("checked in", "origin", origin)
					}
					pause, complaint = minPause, ""
					c.absent.Delete(origin)
					if u.Catalog != nil {
						c.sawTombstones(u.Catalog.Tombstones)
					}
					if len(u.Removed) > 0 && f.OnRemoved != nil {
						f.OnRemoved(u.Removed)
					}
					merged.apply(origin, u)
				})
				if ctx.Err() != nil {
					return
				}
				merged.lose(origin)
				c.absent.Store(origin, nil)
				if kind := failureKind(err); kind != complaint {
					complaint = kind
					f.Log.Warn("cannot check in; trying again", "error", err)
				}
				if !retry.Sleep(ctx, pause/2+rand.N(pause/2)) {
					return
				}
				pause = min(maxPause, pause+pause/4)
			}
		})
	}
	all.Wait()
}

func (c *Client) sawTombstones(count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tombstones.Store(max(int64(count), c.tombstones.Load()))
}

// checkIn runs one check-in until it breaks.
func (c *Client) checkIn(ctx context.Context, origin string, hello Hello, f Follower, apply func(Update)) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outgoing, pulses := io.Pipe()
	context.AfterFunc(ctx, func() { outgoing.Close() })
	accepted := make(chan struct{})
	sender.Go(func() {
		defer pulses.Close()
		if json.NewEncoder(pulses).Encode(hello) != nil {
			return
		}
		// A pulse from before the origin started could release a hold that is newer than it.
		select {
		case <-accepted:
			c.sendPulses(ctx, pulses, f)
		case <-ctx.Done():
		}
	})
	body, err := c.post(ctx, origin, PathCheckIn, outgoing)
	if err != nil {
		return err
	}
	defer body.Close()
	close(accepted)
	for updates := ReadMessages(body, maxReply); ; {
		var update Update
		if err := updates.Next(&update); err != nil {
			return c.unreachable(origin, err)
		}
		apply(update)
	}
}

func (c *Client) sendPulses(ctx context.Context, w io.Writer, f Follower) {
	tick := time.NewTicker(reportPeriod)
	defer tick.Stop()
	var last []byte
	var sent time.Time
	for {
		line, err := json.Marshal(c.holds.pulse(f))
		if err == nil && (!bytes.Equal(line, last) || time.Since(sent) > repeatPeriod) {
			last, sent = line, time.Now()
			_, err = w.Write(append(line, '\n'))
		}
		if err != nil {
			return
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}
