package farm

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"swarmboot/internal/piece"
	"swarmboot/internal/profile"
	"swarmboot/internal/store"
)

// How long the other origins get once one has answered.
const (
	resolveGrace     = 50 * time.Millisecond
	unconfirmedGrace = 500 * time.Millisecond // the answer may come from an old disk
	handInGrace      = 250 * time.Millisecond
)

// ParseRef splits NAME or NAME@DIGEST. The digest is zero if there is none.
func ParseRef(ref string) (name string, digest piece.Name, err error) {
	name, hex, pinned := strings.Cut(ref, "@")
	if err = store.CheckName(name); err == nil && pinned {
		if err = digest.UnmarshalText([]byte(hex)); err == nil && digest == (piece.Name{}) {
			err = errors.New("no image has a digest of zeros")
		}
	}
	return name, digest, err
}

// Resolve finds the image that NAME or NAME@DIGEST means. It returns ErrNotFound only if every
// origin says so, and ErrRemoved if any does.
//
// On a client that is following the farm, the image is safe from gc when Resolve returns. It stays
// safe until Release, or for ten minutes, and after that for as long as a reported VM stands on it.
func (c *Client) Resolve(ctx context.Context, ref string) (image Image, err error) {
	name, pinned, err := ParseRef(ref)
	if err != nil {
		return Image{}, err
	}
	holder := c.holds.begin()
	defer func() { c.holds.finish(holder, &image) }()
	outcomes, err := gather(ctx, c, PathResolve, Query{Name: name, Holder: holder}, func(first Answer) time.Duration {
		if first.Unconfirmed {
			return unconfirmedGrace
		}
		return resolveGrace
	})
	if err != nil {
		return Image{}, err
	}
	answer, err := choose(name, outcomes)
	if err != nil {
		return Image{}, err
	}
	if pinned != (piece.Name{}) && pinned != answer.Record.Digest {
		return Image{}, fmt.Errorf("image %q has digest %s, not %s", name, answer.Record.Digest, pinned)
	}
	return Image{Record: answer.Record, Plan: answer.Plan}, nil
}

// choose makes one answer of the origins': the first with a plan, or else the first.
func choose(name string, outcomes []outcome[Answer]) (Answer, error) {
	var found []outcome[Answer]
	var failures []error
	for _, o := range outcomes {
		switch {
		case o.err == nil:
			found = append(found, o)
		case errors.Is(o.err, ErrRemoved):
			return Answer{}, o.err
		case !errors.Is(o.err, ErrNotFound):
			failures = append(failures, o.err)
		}
	}
	if len(found) == 0 && len(failures) == 0 {
		return Answer{}, fmt.Errorf("image %q: %w", name, ErrNotFound)
	}
	if len(found) == 0 {
		return Answer{}, fmt.Errorf("cannot look up image %q: %w", name, errors.Join(failures...))
	}
	best := found[0]
	for _, o := range found[1:] {
		if o.reply.Record.Digest != best.reply.Record.Digest {
			return Answer{}, fmt.Errorf("the origins disagree about image %q: %s has %s, and %s has %s",
				name, best.origin, best.reply.Record.Digest, o.origin, o.reply.Record.Digest)
		}
		if best.reply.Plan == (piece.Ref{}) {
			best = o
		}
	}
	return best.reply, nil
}

// HandIn sends a boot's profile to every origin, and succeeds if one has stored it durably.
func (c *Client) HandIn(ctx context.Context, digest piece.Name, bootID string, b profile.Boot) error {
	data, err := b.MarshalBinary()
	if err != nil {
		return err
	}
	outcomes, err := gather(ctx, c, PathHandIn, Boot{digest, bootID, data}, func(struct{}) time.Duration { return handInGrace })
	for _, o := range outcomes {
		if o.err == nil {
			return nil
		}
		err = errors.Join(err, o.err)
	}
	return fmt.Errorf("handing in a profile: %w", err)
}
