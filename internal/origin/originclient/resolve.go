package originclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// How long the other origins get once one has answered.
const (
	resolveGrace = 50 * time.Millisecond
	confirmGrace = 500 * time.Millisecond // after an unconfirmed answer
	handInGrace  = 250 * time.Millisecond
	warmGrace    = 500 * time.Millisecond
)

// SpeakFor makes this a host's client. Call it before Follow and Resolve.
func (c *Client) SpeakFor(host Host) { c.host = host }

// MayBeStale reports whether a lookup may do without the log's word: the user has said so, or has pinned the bytes.
// Otherwise a name may have been removed, or be another store's word for other bytes, and a tag may have moved.
func MayBeStale(ref catalog.Ref, staleOK bool) bool { return staleOK || ref.Digest != "" }

// Resolve finds the image that a name or a tag meant at some moment of the call, as the log has confirmed.
// It returns ErrNotFound only if every origin says so, or one says ErrNowhere, and ErrRemoved if any does.
//
// On a host's client, the image is safe from gc until Release, and after that while a VM stands on it.
func (c *Client) Resolve(ctx context.Context, ref catalog.Ref) (Image, error) {
	return c.resolve(ctx, ref, false)
}

// ResolveStale is Resolve that also takes a name as an origin last knew it, and marks that Unsure. See MayBeStale.
func (c *Client) ResolveStale(ctx context.Context, ref catalog.Ref) (Image, error) {
	return c.resolve(ctx, ref, true)
}

func (c *Client) resolve(ctx context.Context, ref catalog.Ref, staleOK bool) (Image, error) {
	if err := c.checkKeys(ctx); err != nil {
		return Image{}, err
	}
	query := originapi.Query{Name: ref.Name, StaleOK: staleOK, IndexVersion: index.Version}
	var before catalog.Pointer
	if c.host != nil {
		if err := c.host.ReadyToSpeak(); err != nil {
			return Image{}, retry.Later(err)
		}
		query.By, before = new(c.host.Statement()), c.host.Pointer(ref.Name)
	}
	outcomes, err := gather(ctx, c, originapi.PathResolve, query, 1, func(first originapi.Answer) grace {
		if first.Unconfirmed || first.AlwaysAlone {
			return grace{confirmGrace, true}
		}
		return grace{Duration: resolveGrace}
	})
	if err != nil {
		return Image{}, err
	}
	c.doubtLoneAnswers(ref.Name, staleOK, outcomes)
	image, err := choose(ref.Name, outcomes)
	if image.Unsure && !staleOK { // from an origin of 0.6.0, during an upgrade
		image, err = Image{}, retry.Later(fmt.Errorf("no origin can confirm what %s means", ref.Name))
	}
	if c.host != nil && (image.Tag != "" || errors.Is(err, originapi.ErrNotFound)) {
		c.host.Confirm(before, image.Record)
	}
	if err != nil {
		if c.host != nil {
			c.host.Pass(0) // in case the origins have forgotten this host
		}
		return Image{}, err
	}
	if c.host != nil && !image.Unsure {
		c.host.Revive(image.Name)
	}
	return image, image.explainRemoval(c.take(ref, image))
}

// explainRemoval makes an error worth retrying if a tag led to an image that has been removed since. A tag keeps its image from removal.
func (image Image) explainRemoval(err error) error {
	if image.Tag != "" && errors.Is(err, originapi.ErrRemoved) {
		return retry.Later(fmt.Errorf("tag %s has moved on from %s, which has been removed", image.Tag, image.Name))
	}
	return err
}

// Recall is Resolve from the host's memory. The caller decides whether an answer that may be stale will do.
func (c *Client) Recall(ref catalog.Ref) (image Image, err error) {
	image.Record, err = c.host.LastKnown(ref.Name)
	if errors.Is(err, originapi.ErrNotFound) { // Only the origins can say that an image does not exist.
		return image, retry.Later(fmt.Errorf("this host no longer knows %s", ref.Name))
	} else if err != nil {
		return image, err
	}
	image.Unsure = true
	if image.Name != ref.Name {
		image.Tag = ref.Name
	}
	return image, c.take(ref, image)
}

// Away reports whether every origin has left the host's latest check-in unanswered.
func (c *Client) Away() bool { return c.countAbsent(ErrSilent) == len(c.origins) }

// MetOtherFarm reports whether an origin has turned the host's latest check-in away, as being of another farm.
func (c *Client) MetOtherFarm() bool { return c.countAbsent(catalog.ErrOtherFarm) > 0 }

func (c *Client) countAbsent(reason error) (count int) {
	for _, why := range c.absent.Range {
		if err, _ := why.(error); errors.Is(err, reason) {
			count++
		}
	}
	return count
}

func (c *Client) take(ref catalog.Ref, image Image) error {
	if err := ref.Check(image.Record); err != nil || c.host == nil {
		return err
	}
	return c.host.Take(image.Record)
}

// Gone reports whether every origin says at once that gc has freed the image with a digest.
func (c *Client) Gone(ctx context.Context, digest piece.Name) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmGrace)
	defer cancel()
	gone, err := each[bool](ctx, c, originapi.PathGone, digest)
	return err == nil && !slices.Contains(slices.Collect(maps.Values(gone)), false)
}

// Release follows a Resolve or a Recall that succeeded, once the host lists the new VM or there will be none.
func (c *Client) Release(image Image) {
	if c.host != nil {
		c.host.Drop(image.Digest)
	}
}

// choose makes one image of the origins' answers, with the first plan that any has for it. Every confirmed answer was true at
// some moment of the lookup, so any will do.
func choose(name string, outcomes []outcome[originapi.Answer]) (image Image, err error) {
	var answers []originapi.Answer
	var failures []error
	for _, o := range outcomes {
		switch {
		case o.err == nil:
			answers = append(answers, o.reply)
		case errors.Is(o.err, originapi.ErrNowhere):
			return image, fmt.Errorf("image %q: %w", name, originapi.ErrNotFound)
		case isVerdict(o.err):
			return image, o.err
		case !errors.Is(o.err, originapi.ErrNotFound):
			failures = append(failures, o.err)
		}
	}
	if len(answers) == 0 && len(failures) == 0 {
		return image, fmt.Errorf("image %q: %w", name, originapi.ErrNotFound)
	} else if len(answers) == 0 {
		return image, fmt.Errorf("cannot look up image %q: %w", name, errors.Join(failures...))
	}
	best := answers[max(0, slices.IndexFunc(answers, func(a originapi.Answer) bool { return !a.Unconfirmed }))]
	image = Image{Record: best.Record, Unsure: best.Unconfirmed}
	if image.Name != name {
		image.Tag = name
	}
	for _, a := range slices.Backward(answers) {
		if a.Record.Name == image.Name && a.Record.Digest != image.Digest && a.Unconfirmed == best.Unconfirmed {
			return Image{}, catalog.Conflict(image.Name, image.Digest, a.Record.Digest)
		} else if a.Record.Digest == image.Digest && a.Plan != (piece.Ref{}) {
			image.Plan = a.Plan
		}
		if a.Record.Digest == image.Digest && a.HasParts {
			image.Parts = SomeParts
		}
	}
	return image, nil
}

// HandIn sends a boot's profile to every origin, and succeeds if one has stored it durably.
func (c *Client) HandIn(ctx context.Context, digest piece.Name, bootID string, b profile.Boot) error {
	data, err := b.MarshalBinary()
	if err != nil {
		return err
	}
	if _, err := askAny[struct{}](ctx, c, originapi.PathHandIn, originapi.Boot{Digest: digest, ID: bootID, Data: data}, grace{Duration: handInGrace}); err != nil {
		return fmt.Errorf("handing in a profile: %w", err)
	}
	return nil
}
