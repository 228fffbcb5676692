package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/keys"
	"swarmboot/internal/profile"
	"swarmboot/internal/retry"
	"swarmboot/internal/store"
)

const (
	// firstTryPatience is how long a lookup waits for a new peer's first answer, if it depends on that.
	firstTryPatience = time.Second
	// witnessTime is how long after the start the hosts that were trying to check in have done so.
	witnessTime = 2 * time.Second
)

func (o *Origin) resolve(r *http.Request, q farm.Query) (farm.Answer, error) {
	if err := store.CheckName(q.Name); err != nil {
		return farm.Answer{}, refused("%w", err)
	}
	record, confirmed, err := o.find(r.Context(), q.Name)
	if err != nil {
		return farm.Answer{}, err
	}
	if q.Holder != nil && keys.PeerRole(*r.TLS) == keys.Node {
		if err := o.hold(*q.Holder, record); err != nil {
			return farm.Answer{}, err
		}
	}
	plan, err := o.library.Plan(r.Context(), record)
	if err != nil && r.Context().Err() == nil { // a plan only saves time
		o.diskTrouble.Do(func() { o.log.Warn("no fresh prefetch plan", "image", q.Name, "error", err) })
	}
	return farm.Answer{Record: record, Plan: plan, Unconfirmed: !confirmed}, nil
}

// find looks a name up, allowing for a disk that is empty or old. The record is confirmed
// if this origin has compared notes with all its peers.
func (o *Origin) find(ctx context.Context, name string) (record store.Record, confirmed bool, err error) {
	// Until a peer or the hosts have spoken, nothing would show that the disk is old.
	for time.Since(o.started) < witnessTime && len(o.peers.Awaited()) > 0 {
		if !retry.Sleep(ctx, 5*time.Millisecond) {
			return record, false, retry.Later(ctx.Err())
		}
	}
	confirmed = len(o.peers.Awaited()) == 0
	record, err = o.store.Image(name)
	if !confirmed && (errors.Is(err, store.ErrNotFound) || err == nil && o.missesTombstones()) {
		waiting, cancel := context.WithTimeout(ctx, firstTryPatience)
		defer cancel()
		o.peers.AwaitFirstTries(waiting)
		if awaited := o.peers.Awaited(); len(awaited) > 0 {
			return record, false, retry.Later(fmt.Errorf("its store may be out of date, and it has yet to reach origin %s",
				strings.Join(awaited, " and ")))
		}
		confirmed = true
		record, err = o.store.Image(name)
	}
	if errors.Is(err, store.ErrNotFound) {
		for _, peer := range o.peers.Heard(true) {
			if slices.ContainsFunc(peer.Notes.Images, named(name)) {
				return record, false, retry.Later(fmt.Errorf("it is still copying image %s from origin %s", name, peer.Addr))
			}
		}
	}
	return record, confirmed, err
}

// missesTombstones reports whether a host has heard of more removed names than this store has.
func (o *Origin) missesTombstones() bool {
	o.mu.Lock()
	witnessed := o.witnessed
	o.mu.Unlock()
	if witnessed == 0 {
		return false
	}
	removed, _ := o.store.Removed() // what cannot be listed is missing
	return int64(len(removed)) < witnessed
}

// hold keeps an image from gc. Collecting reads tombstones and then holds, and this writes a hold
// and then reads the tombstone, so at least one of the two sees the other.
func (o *Origin) hold(by farm.Holder, record store.Record) error {
	if err := checkHost(by.Host, by.Run); err != nil {
		return err
	}
	if err := o.holds.Add(by, record.Digest); err != nil {
		return retry.Later(err)
	}
	_, err := o.store.Image(record.Name)
	return err
}

func (o *Origin) handIn(r *http.Request, in farm.Boot) (struct{}, error) {
	return struct{}{}, o.addBoot(r.Context(), in)
}

func (o *Origin) addBoot(ctx context.Context, in farm.Boot) error {
	var boot profile.Boot
	if err := boot.UnmarshalBinary(in.Data); err != nil {
		return refused("%w", err)
	}
	if err := o.checkDigest(in.Digest); err != nil {
		return err
	}
	return o.library.Add(ctx, in.Digest, in.ID, boot)
}
