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

// resolve finds an image. Only if the answer may be stale does it do without the log, and then even without the origins.
// The origins spare the image from gc until the caller passes it to the client's Release.
func (r *resolver) resolve(ctx context.Context, ref catalog.Ref, mayBeStale bool) (originclient.Image, error) {
	if mayBeStale {
		return r.ask(ctx, ref, r.origins.ResolveStale, true)
	}
	return r.ask(ctx, ref, r.origins.Resolve, false)
}

// resolveAfresh is resolve for a pinned image whose latest plan is needed, which only an origin has.
func (r *resolver) resolveAfresh(ctx context.Context, ref catalog.Ref) (originclient.Image, error) {
	return r.ask(ctx, ref, r.origins.ResolveStale, false)
}

// mayBeStale reports whether an attach may do without the log's word for an image.
func mayBeStale(ref catalog.Ref, a nodeapi.Attach) bool {
	return !a.Confirmed && originclient.MayBeStale(ref, a.StaleOK)
}

// resolveToAttach is resolve whose failure tells the user of what the host could boot without the origins.
func (r *resolver) resolveToAttach(ctx context.Context, ref catalog.Ref, a nodeapi.Attach) (originclient.Image, error) {
	image, err := r.resolve(ctx, ref, mayBeStale(ref, a))
	last, unknown := r.identity.LastKnown(ref.Name)
	switch {
	case !retry.Worthwhile(err) || a.Confirmed || unknown != nil:
	case last.Name != ref.Name:
		err = fmt.Errorf("%w. This host last knew the tag at %s@%.*s, which the bare tag gives with --stale-ok", err, last.Name, catalog.ShortDigest, last.Digest)
	case !mayBeStale(ref, a):
		err = fmt.Errorf("%w. To boot it although it may have been removed, ask for %s@%.*s, or add --stale-ok", err, last.Name, catalog.ShortDigest, last.Digest)
	}
	return image, err
}

// A lookup asks the origins once.
type lookup func(context.Context, catalog.Ref) (originclient.Image, error)

// ask repeats a lookup for a while. With mayRecall, the host's memory then answers if no origin has.
func (r *resolver) ask(ctx context.Context, ref catalog.Ref, lookUp lookup, mayRecall bool) (originclient.Image, error) {
	if err := r.identity.ReadyToAttach(); err != nil {
		return originclient.Image{}, retry.Later(err)
	}
	last, err := r.identity.LastKnown(ref.Name)
	if errors.Is(err, originapi.ErrRemoved) && !r.identity.MayRevive(ref.Name) {
		return originclient.Image{}, err
	}
	wasKnown := last.Name == ref.Name
	// A known image needs only one brief try, if the host has its plan or no origin is there to give one.
	recalls := func() bool { return mayRecall && r.recalls(ref) }
	hasty := func() bool { return recalls() && (r.hasUsed(ref.Name) || r.origins.Away()) }
	timeout := r.timeout
	if hasty() {
		timeout = refreshTime
	} else if recalls() {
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
	case recalls():
		r.log.Warn("no origin answered: using what is known of the image", "image", ref.Name, "err", err)
		image, err = r.origins.Recall(ref)
		image.Plan, image.Parts = r.plan(image.Digest), originclient.UnknownParts
		if known := r.byDigest(image.Digest).Image; known.Digest == image.Digest {
			image.Parts = known.Parts
		}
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

// hasUsed reports whether the origins have given this host a name, which has not been removed since as far as it knows.
func (r *resolver) hasUsed(name string) bool {
	_, err := r.identity.Recall(name)
	return err == nil
}

// recalls reports whether the host's memory has an answer.
func (r *resolver) recalls(ref catalog.Ref) bool {
	record, err := r.identity.LastKnown(ref.Name)
	switch {
	case r.hasUsed(ref.Name):
		return true
	case err != nil || r.origins.MetOtherFarm(): // A rebuilt farm may have given the word to other bytes.
		return false
	default: // If a tag's digests differ, the host cannot tell which is the newer.
		return record.Name == ref.Name || ref.Allows(record.Digest)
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
