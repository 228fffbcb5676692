package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/node/records"
	"swarmboot/internal/piece"
	"swarmboot/internal/retry"
	"swarmboot/internal/store"
)

const (
	maxKnownImages = 256
	// maxRemembered is how many of those, the latest, can be attached while no origin answers.
	maxRemembered = 16
	resolveTime   = 10 * time.Second
	// refreshTime is the wait for a known image, for which the origins can only add a newer plan or a removal.
	refreshTime = 500 * time.Millisecond
)

// imageRef is NAME or NAME@DIGEST.
type imageRef struct {
	name   string
	digest piece.Name // zero = any
}

func parseImageRef(text string) (imageRef, error) {
	name, digest, err := farm.ParseRef(text)
	return imageRef{name, digest}, err
}

func (r imageRef) matches(name string, digest piece.Name) bool {
	return r.name == name && (r.digest == piece.Name{} || r.digest == digest)
}

func (r imageRef) String() string {
	if r.digest == (piece.Name{}) {
		return r.name
	}
	return r.name + "@" + r.digest.String()
}

// catalog resolves images' names, and remembers what this host has done with them.
type catalog struct {
	farm     *farm.Client
	log      *slog.Logger
	patience time.Duration               // the wait for an image that is not known
	known    *records.Hint[[]knownImage] // the latest resolved first; one entry a name
	removed  *records.Hint[[]string]     // every removed name that the host has heard of, sorted
}

type knownImage struct {
	Image  farm.Image `json:"image"`
	Booted time.Time  `json:"booted,omitzero"` // the first attach
	Warmed bool       `json:"warmed,omitempty"`
}

// resolve asks the origins. A name is bound for good, so while they are away an earlier answer will do.
// The origins spare the image from gc until the caller passes it to the farm client's Release.
func (c *catalog) resolve(ctx context.Context, ref imageRef) (farm.Image, error) {
	if err := c.checkNotRemoved(ref.name); err != nil {
		return farm.Image{}, err
	}
	image, err := c.ask(ctx, ref)
	if err != nil {
		return farm.Image{}, err
	}
	// The image is held by now, so a removal that this misses cannot leave it to gc.
	if err := c.checkNotRemoved(ref.name); err != nil {
		c.farm.Release(image)
		return farm.Image{}, err
	}
	return image, nil
}

func (c *catalog) ask(ctx context.Context, ref imageRef) (farm.Image, error) {
	_, isKnown := c.recall(ref)
	patience := c.patience
	if isKnown {
		patience = refreshTime
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	image, err := c.farm.Resolve(asking, ref.String())
	for pause := 50 * time.Millisecond; !isKnown && retry.Worthwhile(err) && retry.Sleep(asking, pause); pause *= 2 {
		image, err = c.farm.Resolve(asking, ref.String())
	}
	switch {
	case err == nil:
		c.remember(farm.Image{Record: image.Record, Plan: image.Plan})
		return image, nil
	case ctx.Err() != nil:
		return farm.Image{}, context.Cause(ctx)
	case errors.Is(err, farm.ErrRemoved):
		c.noteRemoved([]string{ref.name})
		return farm.Image{}, err
	case errors.Is(err, farm.ErrNotFound):
		c.forget(ref) // or the next outage would bring it back
		return farm.Image{}, err
	case asking.Err() == nil && !retry.Worthwhile(err):
		return farm.Image{}, err
	}
	if earlier, isKnown := c.recall(ref); isKnown {
		c.log.Warn("no origin answered: using what is known of the image", "image", ref.name, "err", err)
		return c.farm.Hold(earlier), nil
	}
	return farm.Image{}, retry.Later(fmt.Errorf("no origin answered for %s within %v: %w", ref.name, patience, err))
}

func (c *catalog) find(match func(knownImage) bool) (knownImage, bool) {
	known := c.known.Get()
	if i := slices.IndexFunc(known, match); i >= 0 {
		return known[i], true
	}
	return knownImage{}, false
}

func (c *catalog) byDigest(digest piece.Name) knownImage {
	known, _ := c.find(func(k knownImage) bool { return k.Image.Digest == digest })
	return known
}

func (c *catalog) plan(digest piece.Name) piece.Ref { return c.byDigest(digest).Image.Plan }

func (c *catalog) remember(image farm.Image) {
	c.known.Update(func(old []knownImage) []knownImage {
		known := []knownImage{{Image: image}}
		for _, k := range old {
			if k.Image.Digest == image.Digest {
				known[0].Booted, known[0].Warmed = k.Booted, k.Warmed
			}
			if k.Image.Name != image.Name && len(known) < maxKnownImages {
				known = append(known, k)
			}
		}
		return known
	})
}

func (c *catalog) forget(ref imageRef) {
	c.known.Update(func(old []knownImage) []knownImage {
		return slices.DeleteFunc(slices.Clone(old), func(k knownImage) bool { return ref.matches(k.Image.Name, k.Image.Digest) })
	})
}

func (c *catalog) booted(digest piece.Name) {
	c.note(digest, func(k *knownImage) {
		if k.Booted.IsZero() {
			k.Booted = time.Now()
		}
	})
}

func (c *catalog) warmed(digest piece.Name) { c.note(digest, func(k *knownImage) { k.Warmed = true }) }

func (c *catalog) note(digest piece.Name, change func(*knownImage)) {
	c.known.Update(func(old []knownImage) []knownImage {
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
func (c *catalog) succeeds(record store.Record) bool {
	booted := c.byDigest(record.Parent).Booted
	return !booted.IsZero() && record.Published.After(booted)
}

func (c *catalog) cold(digest piece.Name) bool {
	known := c.byDigest(digest)
	return known.Booted.IsZero() && !known.Warmed
}
