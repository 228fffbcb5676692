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
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	maxKnownImages = 256
	resolveTime    = 10 * time.Second
	// refreshTime is the wait for a known image, for which the origins can only add a newer plan or a removal.
	refreshTime = 500 * time.Millisecond
)

// resolver turns names into images, and remembers what this host has done with them.
type resolver struct {
	origins  *originapi.Client
	ledger   *catalog.Ledger
	log      *slog.Logger
	patience time.Duration               // the wait for an image that is not known
	known    *records.Hint[[]knownImage] // the latest resolved first; one entry a name
}

// pinned refers to exactly one image.
func pinned(record store.Record) catalog.Ref {
	return catalog.Ref{Name: record.Name, Digest: record.Digest.String()}
}

type knownImage struct {
	Image  originapi.Image `json:"image"`
	Booted time.Time       `json:"booted,omitzero"`  // the first attach
	Placed bool            `json:"placed,omitempty"` // a warming has had it placed
	Warmed bool            `json:"warmed,omitempty"` // and it had a hot set to fetch
}

// resolve asks the origins. A name is bound for good, so while they are away an earlier answer will do.
// The origins spare the image from gc until the caller passes it to the client's Release.
func (r *resolver) resolve(ctx context.Context, ref catalog.Ref) (originapi.Image, error) {
	return r.ask(ctx, ref, r.origins.Resolve, true)
}

// resolveAfresh is resolve for a caller that needs the latest plan, which only an origin has.
func (r *resolver) resolveAfresh(ctx context.Context, ref catalog.Ref) (originapi.Image, error) {
	return r.ask(ctx, ref, r.origins.Resolve, false)
}

// resolveToAttach is resolve, except that a name which must be confirmed waits as a tag does, and so outlasts an election.
func (r *resolver) resolveToAttach(ctx context.Context, ref catalog.Ref, confirmed bool) (originapi.Image, error) {
	if !confirmed {
		return r.resolve(ctx, ref)
	}
	return r.ask(ctx, ref, r.confirm, false)
}

func (r *resolver) confirm(ctx context.Context, ref catalog.Ref) (originapi.Image, error) {
	image, err := r.origins.Resolve(ctx, ref)
	if err != nil || !image.Unsure {
		return image, err
	}
	r.origins.Release(image)
	return originapi.Image{}, retry.Later(fmt.Errorf("no origin can confirm that image %s has not been removed", image.Name))
}

// A lookup asks the origins once.
type lookup func(context.Context, catalog.Ref) (originapi.Image, error)

func (r *resolver) ask(ctx context.Context, ref catalog.Ref, lookUp lookup, mayRecall bool) (originapi.Image, error) {
	if err := r.ledger.ReadyToAttach(); err != nil {
		return originapi.Image{}, retry.Later(err)
	}
	_, err := r.ledger.Recall(ref.Name)
	if errors.Is(err, originapi.ErrRemoved) {
		return originapi.Image{}, err
	}
	isKnown, patience := err == nil, r.patience
	mayRecall = mayRecall && isKnown
	if mayRecall {
		patience = refreshTime
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	image, err := lookUp(asking, ref)
	backoff := retry.Backoff{Pause: 50 * time.Millisecond, Max: 500 * time.Millisecond}
	for !mayRecall && retry.Worthwhile(err) && retry.Sleep(asking, backoff.Next()) {
		refusal := err
		image, err = lookUp(asking, ref)
		if retry.Worthwhile(err) && asking.Err() != nil { // the try that was cut short says less than the one before it
			err = refusal
		}
	}
	switch {
	case err == nil:
		r.remember(image)
		return image, nil
	case ctx.Err() != nil:
		return originapi.Image{}, context.Cause(ctx)
	case isKnown && errors.Is(err, originapi.ErrRemoved):
		r.ledger.Refuse([]string{ref.Name})
		return originapi.Image{}, err
	case isKnown && errors.Is(err, originapi.ErrNotFound):
		r.ledger.Unknow(ref.Name)
		return originapi.Image{}, err
	case !retry.Worthwhile(err):
		return originapi.Image{}, err
	case !mayRecall:
		return originapi.Image{}, retry.Later(fmt.Errorf("the origins gave no image for %s within %v: %w", ref.Name, patience, err))
	}
	r.log.Warn("no origin answered: using what is known of the image", "image", ref.Name, "err", err)
	image, err = r.origins.Recall(ref)
	image.Plan = r.plan(image.Digest)
	return image, err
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

func (r *resolver) knows(name string) bool {
	_, err := r.ledger.Recall(name)
	return err == nil
}

// age counts the images that were resolved since this one. It is -1 for one that is not known.
func (r *resolver) age(digest piece.Name) int {
	return slices.IndexFunc(r.known.Get(), func(k knownImage) bool { return k.Image.Digest == digest })
}

func (r *resolver) plan(digest piece.Name) piece.Ref { return r.byDigest(digest).Image.Plan }

func (r *resolver) remember(image originapi.Image) {
	r.known.Update(func(old []knownImage) []knownImage {
		known := []knownImage{{Image: image}}
		for _, k := range old {
			if k.Image.Digest == image.Digest {
				known[0].Booted, known[0].Placed, known[0].Warmed = k.Booted, k.Placed, k.Warmed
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

func (r *resolver) placed(digest piece.Name) {
	r.note(digest, func(k *knownImage) { k.Placed = true })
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
