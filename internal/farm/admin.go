package farm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"swarmboot/internal/store"
)

// The paths that publishers and other origins use.
const (
	PathNotes   = "/notes"   // Introduction -> Notes
	PathPieces  = "/pieces"  // []piece.Name -> those that the origin has, see AppendPiece
	PathBoots   = "/boots"   // a digest -> []profile.Summary
	PathBoot    = "/boot"    // Boot without Data -> Boot
	PathLease   = "/lease"   // a reply that stays open, and keeps gc away meanwhile
	PathFind    = "/find"    // []store.Content -> []piece.Ref, zero for what the origin lacks; needs a lease
	PathOffer   = "/offer"   // []piece.Name -> []bool: whether the origin lacks each
	PathUpload  = "/upload"  // pieces, see AppendPiece
	PathBind    = "/bind"    // store.Record -> the store.Record as bound
	PathRemove  = "/remove"  // []string of names
	PathCollect = "/collect" // Collection -> store.Report
	PathForget  = "/forget"  // an address -> Forgotten
)

// Collection asks an origin to free what removed images leave.
type Collection struct {
	DryRun bool     `json:"dry_run,omitempty"`
	Assume []string `json:"assume,omitempty"` // names that a dry run takes as removed
}

// Forgotten says what an origin knew an address as.
type Forgotten struct {
	Host   bool `json:"host"`
	Origin bool `json:"origin"`
}

// each calls every origin at once, and returns the successes by origin and the failures joined.
func each[Reply any](ctx context.Context, c *Client, path string, request any) (map[string]Reply, error) {
	replies, errs := make([]Reply, len(c.origins)), make([]error, len(c.origins))
	var all sync.WaitGroup
	for i, origin := range c.origins {
		all.Go(func() { replies[i], errs[i] = call[Reply](ctx, c, origin, path, request) })
	}
	all.Wait()
	byOrigin := map[string]Reply{}
	for i, origin := range c.origins {
		if errs[i] == nil {
			byOrigin[origin] = replies[i]
		}
	}
	return byOrigin, errors.Join(errs...)
}

// Remove retires names for good on every origin, and returns the images that they named.
// It removes nothing unless all origins answer and each name is, or was, an image's.
func (c *Client) Remove(ctx context.Context, names []string) ([]Listing, error) {
	notes, err := c.Notes(ctx, Introduction{})
	if err != nil {
		return nil, err
	}
	listings := slices.DeleteFunc(List(notes), func(l Listing) bool { return !slices.Contains(names, l.Name) })
	for _, name := range names {
		if err := store.CheckName(name); err != nil {
			return nil, err
		}
		if !isRemoved(notes, name) && !slices.ContainsFunc(listings, func(l Listing) bool { return l.Name == name }) {
			return nil, fmt.Errorf("image %s: %w", name, ErrNotFound)
		}
	}
	_, err = each[struct{}](ctx, c, PathRemove, names)
	return listings, err
}

// Retention says which images Collect removes first.
type Retention struct {
	KeepLast int    // how many of the newest stay; 0 = all
	Prefix   string // only names that start with this count
	DryRun   bool
}

// Collected is what Collect did, or would do.
type Collected struct {
	Removed []string                `json:"removed"`
	InUse   []string                `json:"in_use"` // old enough to go, but a VM stands on each
	Origins map[string]store.Report `json:"origins"`
}

// Collect removes the old images that no VM stands on, and has every origin free what is no longer needed.
func (c *Client) Collect(ctx context.Context, r Retention) (Collected, error) {
	result := Collected{Removed: []string{}, InUse: []string{}}
	notes, err := c.Notes(ctx, Introduction{})
	if err != nil {
		return result, err
	}
	if r.KeepLast > 0 {
		listings := slices.DeleteFunc(List(notes), func(l Listing) bool { return !strings.HasPrefix(l.Name, r.Prefix) })
		for _, old := range listings[:max(0, len(listings)-r.KeepLast)] {
			if len(old.Hosts) > 0 {
				result.InUse = append(result.InUse, old.Name)
			} else {
				result.Removed = append(result.Removed, old.Name)
			}
		}
	}
	if !r.DryRun && len(result.Removed) > 0 {
		// Removal is for good, so first make sure that every origin is fit to say what is in use.
		if _, err := each[store.Report](ctx, c, PathCollect, Collection{DryRun: true}); err != nil {
			return result, err
		}
		if _, err := each[struct{}](ctx, c, PathRemove, result.Removed); err != nil {
			return result, err
		}
	}
	result.Origins, err = each[store.Report](ctx, c, PathCollect, Collection{DryRun: r.DryRun, Assume: result.Removed})
	return result, err
}

// Forget tells every origin that a host or another origin is gone for good.
func (c *Client) Forget(ctx context.Context, addr string) (all Forgotten, err error) {
	if err := CheckAddress(addr); err != nil {
		return all, err
	}
	replies, err := each[Forgotten](ctx, c, PathForget, addr)
	for _, reply := range replies {
		all = Forgotten{all.Host || reply.Host, all.Origin || reply.Origin}
	}
	return all, err
}
