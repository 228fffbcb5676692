package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

const (
	maxKnownImages = 256
	resolveTime    = 10 * time.Second
	// refreshTime is the wait for a known image, for which the origins can only add a newer plan or a removal.
	refreshTime = 500 * time.Millisecond
	// answerTime is the wait for an image that the host has only heard of, while an origin may still be there. It outlasts
	// an election and an origin's wait for a plan, so a farm that is only busy attaches nothing unconfirmed.
	answerTime = 4 * time.Second
)

// resolver turns names into images, and remembers what this host has done with them.
type resolver struct {
	origins  *originclient.Client
	identity *identity.Host
	log      *slog.Logger
	timeout  time.Duration               // the wait for an image that is not known
	known    *records.Hint[[]knownImage] // the latest resolved first; one entry a name
}

// pinned refers to exactly one image.
func pinned(record store.Record) catalog.Ref {
	return catalog.Ref{Name: record.Name, Digest: record.Digest.String()}
}

type knownImage struct {
	Image  originclient.Image `json:"image"`
	Booted time.Time          `json:"booted,omitzero"`  // the first attach
	Placed bool               `json:"placed,omitempty"` // a warming has had it placed
	Even   bool               `json:"even,omitempty"`   // by a deal that ignores speeds
	Warmed bool               `json:"warmed,omitempty"` // a warming has fetched its hot set
}

// A fallback says what may stand in for an origin's answer. Each includes those before it.
type fallback int

const (
	noFallback fallback = iota
	usedName            // a name that this host has looked up before
	heardOf             // any name that it has heard of, and a tag that it last knew at the digest which is asked for
	staleTag            // a tag as it was last known
)

func fallbackOf(a nodeapi.Attach) fallback {
	switch {
	case a.Confirmed:
		return noFallback
	case a.StaleOK:
		return staleTag
	default:
		return heardOf
	}
}

// resolve asks the origins. A name is bound for good, so while they are away an earlier answer will do.
// The origins spare the image from gc until the caller passes it to the client's Release.
func (r *resolver) resolve(ctx context.Context, ref catalog.Ref) (originclient.Image, error) {
	return r.ask(ctx, ref, r.origins.Resolve, usedName)
}

// resolveAfresh is resolve for a caller that needs the latest plan, which only an origin has.
func (r *resolver) resolveAfresh(ctx context.Context, ref catalog.Ref) (originclient.Image, error) {
	return r.ask(ctx, ref, r.origins.Resolve, noFallback)
}

// resolveToAttach is resolve with the fallback that an attach allows. A name that must be confirmed waits as a tag does, and so outlasts an election.
func (r *resolver) resolveToAttach(ctx context.Context, ref catalog.Ref, a nodeapi.Attach) (originclient.Image, error) {
	lookUp := r.origins.Resolve
	if a.Confirmed {
		lookUp = r.confirm
	}
	image, err := r.ask(ctx, ref, lookUp, fallbackOf(a))
	if last := r.identity.Pointer(ref.Name).Image; retry.Worthwhile(err) && !a.Confirmed && last.Name != "" {
		err = fmt.Errorf("%w. This host last knew the tag at %s@%.*s, which the bare tag gives with --stale-ok", err, last.Name, catalog.ShortDigest, last.Digest)
	}
	return image, err
}

func (r *resolver) confirm(ctx context.Context, ref catalog.Ref) (originclient.Image, error) {
	image, err := r.origins.Resolve(ctx, ref)
	if err != nil || !image.Unsure {
		return image, err
	}
	r.origins.Release(image)
	return originclient.Image{}, retry.Later(fmt.Errorf("no origin can confirm that image %s has not been removed", image.Name))
}

// A lookup asks the origins once.
type lookup func(context.Context, catalog.Ref) (originclient.Image, error)

func (r *resolver) ask(ctx context.Context, ref catalog.Ref, lookUp lookup, allowed fallback) (originclient.Image, error) {
	if err := r.identity.ReadyToAttach(); err != nil {
		return originclient.Image{}, retry.Later(err)
	}
	last, err := r.identity.LastKnown(ref.Name)
	if errors.Is(err, originapi.ErrRemoved) && !r.identity.MayRevive(ref.Name) {
		return originclient.Image{}, err
	}
	wasKnown := last.Name == ref.Name
	// A known image needs only one brief try, if the host has its plan or no origin is there to give one.
	hasty := func() bool {
		return r.recalls(ref, min(allowed, usedName)) || r.origins.Away() && r.recalls(ref, allowed)
	}
	timeout := r.timeout
	if hasty() {
		timeout = refreshTime
	} else if r.recalls(ref, allowed) {
		timeout = min(timeout, answerTime)
	}
	image, err := keepAsking(ctx, ref, lookUp, timeout, hasty)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case wasKnown && errors.Is(err, originapi.ErrRemoved):
		r.identity.Refuse([]string{ref.Name})
	case wasKnown && errors.Is(err, originapi.ErrNotFound):
		r.identity.Unknow(ref.Name)
	case !retry.Worthwhile(err):
	case r.recalls(ref, allowed):
		r.log.Warn("no origin answered: using what is known of the image", "image", ref.Name, "err", err)
		image, err = r.origins.Recall(ref)
		image.Plan = r.plan(image.Digest)
	default:
		err = retry.Later(fmt.Errorf("the origins gave no image for %s within %v: %w", ref.Name, timeout, err))
	}
	if err != nil {
		return originclient.Image{}, err
	}
	r.remember(image)
	return image, nil
}

// keepAsking repeats a lookup whose failure may pass, until timeout runs out or the caller has had enough.
func keepAsking(ctx context.Context, ref catalog.Ref, lookUp lookup, timeout time.Duration, enough func() bool) (originclient.Image, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	image, err := lookUp(ctx, ref)
	backoff := retry.Backoff{Pause: 50 * time.Millisecond, Max: 500 * time.Millisecond}
	for retry.Worthwhile(err) && !enough() && retry.Sleep(ctx, backoff.Next()) {
		refusal := err
		image, err = lookUp(ctx, ref)
		if retry.Worthwhile(err) && ctx.Err() != nil { // the try that was cut short says less than the one before it
			err = refusal
		}
	}
	return image, err
}

// recalls reports whether the host's memory may answer for the origins.
func (r *resolver) recalls(ref catalog.Ref, allowed fallback) bool {
	if _, err := r.identity.Recall(ref.Name); err == nil {
		return allowed >= usedName
	}
	record, err := r.identity.LastKnown(ref.Name)
	switch {
	case err != nil || allowed < heardOf:
		return false
	case r.origins.MetOtherFarm(): // A rebuilt farm may have given the word to other bytes.
		return false
	case record.Name == ref.Name:
		return true
	case ref.Digest == "":
		return allowed >= staleTag
	default: // If the digests differ, the host cannot tell which is the newer.
		return ref.Allows(record.Digest)
	}
}

func (r *resolver) find(match func(knownImage) bool) (knownImage, bool) {
	known := r.known.Get()
	if i := slices.IndexFunc(known, match); i >= 0 {
		return known[i], true
	}
	return knownImage{}, false
}

func (r *resolver) byDigest(digest piece.Name) knownImage {
	known, _ := r.find(func(k knownImage) bool { return k.Image.Digest == digest })
	return known
}

// age counts the images that were resolved since this one. It is -1 for one that is not known.
func (r *resolver) age(digest piece.Name) int {
	return slices.IndexFunc(r.known.Get(), func(k knownImage) bool { return k.Image.Digest == digest })
}

func (r *resolver) plan(digest piece.Name) piece.Ref { return r.byDigest(digest).Image.Plan }

func (r *resolver) remember(image originclient.Image) {
	r.known.Update(func(old []knownImage) []knownImage {
		known := []knownImage{{Image: image}}
		for _, k := range old {
			if k.Image.Digest == image.Digest {
				known[0] = k
				known[0].Image = image
			}
			if k.Image.Name != image.Name && len(known) < maxKnownImages {
				known = append(known, k)
			}
		}
		return known
	})
}

func (r *resolver) booted(digest piece.Name) {
	r.note(digest, func(k *knownImage) {
		if k.Booted.IsZero() {
			k.Booted = time.Now()
		}
	})
}

func (r *resolver) placed(digest piece.Name, even bool) {
	r.note(digest, func(k *knownImage) { k.Placed, k.Even = true, even })
}

func (r *resolver) warmed(digest piece.Name) {
	r.note(digest, func(k *knownImage) { k.Warmed = true })
}

func (r *resolver) note(digest piece.Name, change func(*knownImage)) {
	r.known.Update(func(old []knownImage) []knownImage {
		known := slices.Clone(old)
		for i := range known {
			if known[i].Image.Digest == digest {
				change(&known[i])
			}
		}
		return known
	})
}

// succeeds reports whether an image came out after this host had booted its parent.
func (r *resolver) succeeds(record store.Record) bool {
	booted := r.byDigest(record.Parent).Booted
	return !booted.IsZero() && record.Published.After(booted)
}

func (r *resolver) cold(digest piece.Name) bool {
	known := r.byDigest(digest)
	return known.Booted.IsZero() && !known.Warmed
}
