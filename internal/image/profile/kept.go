package profile

import (
	"maps"
	"slices"

	"swarmboot/internal/image/piece"
)

const (
	// keptPlans bounds each of the two lists. It is as many releases as hosts hear of.
	keptPlans = 64
	// latestBytes holds that many plans of the usual 0.6 MB, or 10 of the largest.
	latestBytes = 48 << 20
	// replacedBytes holds the dozen versions that a storm's hand-ins may make.
	replacedBytes = 8 << 20
)

// kept holds finished plans. The two lists are bounded apart, so that no image's changes push out another's plan.
type kept struct {
	latest   []*compiled // one for each subject, the last to be asked for first
	replaced []*compiled // newest first; hosts may still be fetching them
	pieces   map[piece.Name][]byte
}

// use returns the subject's latest plan, or nil, and makes it the last to be pushed out.
func (k *kept) use(s subject) *compiled {
	at := slices.IndexFunc(k.latest, func(c *compiled) bool { return c.subject == s })
	if at < 0 {
		return nil
	}
	c := k.latest[at]
	copy(k.latest[1:], k.latest[:at])
	k.latest[0] = c
	return c
}

func (k *kept) add(c *compiled) {
	if old := k.use(c.subject); old != nil {
		k.latest = slices.Delete(k.latest, 0, 1)
		if old.head != c.head && old.pieces != nil {
			k.replaced = fitting(slices.Insert(k.replaced, 0, old), replacedBytes)
		}
	}
	k.latest = fitting(slices.Insert(k.latest, 0, c), latestBytes)
	k.listPieces()
}

// drop forgets an image's plans.
func (k *kept) drop(digest piece.Name) {
	isOfImage := func(c *compiled) bool { return c.digest == digest }
	k.latest, k.replaced = slices.DeleteFunc(k.latest, isOfImage), slices.DeleteFunc(k.replaced, isOfImage)
	k.listPieces()
}

func (k *kept) listPieces() {
	k.pieces = map[piece.Name][]byte{}
	for _, c := range slices.Concat(k.latest, k.replaced) {
		maps.Copy(k.pieces, c.pieces)
	}
}

// fitting cuts a list down to its bounds. Any one plan fits.
func fitting(plans []*compiled, room int) []*compiled {
	for i, c := range plans {
		for _, stored := range c.pieces {
			room -= len(stored)
		}
		if room < 0 || i == keptPlans {
			return slices.Delete(plans, i, len(plans))
		}
	}
	return plans
}
