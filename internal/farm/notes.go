package farm

import (
	"context"
	"errors"
	"maps"
	"slices"

	"swarmboot/internal/piece"
	"swarmboot/internal/profile"
	"swarmboot/internal/store"
)

// Introduction accompanies a request for Notes.
type Introduction struct {
	Addr string `json:"addr,omitempty"` // the caller's, if it is an origin and knows it
}

// Notes is all that one origin knows of images. It reads the fields in this order, so that
// a name that moves from one list to a later one meanwhile is in at least one of them.
type Notes struct {
	ID      string                `json:"id"`               // new for each process
	Claims  map[string]piece.Name `json:"claims,omitempty"` // names that it is about to bind
	Images  []store.Record        `json:"images"`
	Removed []string              `json:"removed"` // sorted
	// Remembered has the hosts that would attach each digest if no origin answered.
	Remembered Holds `json:"remembered,omitempty"`
	Holds      Holds `json:"holds"`
	// Damage, if set, says why its holds or its list of peers may be incomplete.
	Damage string `json:"damage,omitempty"`
	// Profiles has, for each digest with boots, a number that changes when they do.
	Profiles map[piece.Name]uint64 `json:"profiles,omitempty"`
	// Awaited are the peers with which it has not compared notes since it started.
	Awaited []string `json:"awaited,omitempty"`
}

// Notes returns the notes of the origins that answer, and an error if any does not.
func (c *Client) Notes(ctx context.Context, from Introduction) (map[string]Notes, error) {
	ctx, cancel := briefly(ctx, c.origins...)
	defer cancel()
	return each[Notes](ctx, c, PathNotes, from)
}

// Boots calls take for each boot of an image that an origin keeps and that want accepts.
func (c *Client) Boots(ctx context.Context, digest piece.Name, want func(profile.Summary) bool, take func(Boot) error) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	lists, err := each[[]profile.Summary](ctx, c, PathBoots, digest)
	for origin, list := range lists {
		for _, summary := range list {
			if !want(summary) {
				continue
			}
			boot, err := call[Boot](ctx, c, origin, PathBoot, Boot{Digest: digest, ID: summary.ID})
			if err == nil {
				err = take(boot)
			}
			if err != nil && !errors.Is(err, ErrNotFound) { // a newer boot may have displaced it
				return err
			}
		}
	}
	return err
}

// Listing is an image as the whole farm sees it.
type Listing struct {
	store.Record
	Origins []string `json:"origins"` // those that hold it
	Hosts   []string `json:"hosts"`   // those with a VM on it, running or kept
}

// List merges origins' notes, oldest image first. A name that they disagree about is listed once for each digest.
func List(notes map[string]Notes) []Listing {
	type binding struct {
		name   string
		digest piece.Name
	}
	listings := map[binding]Listing{}
	for _, origin := range slices.Sorted(maps.Keys(notes)) {
		for _, record := range notes[origin].Images {
			if isRemoved(notes, record.Name) {
				continue
			}
			key := binding{record.Name, record.Digest}
			listings[key] = Listing{record, append(listings[key].Origins, origin), holders(notes, record.Digest)}
		}
	}
	return append([]Listing{}, slices.SortedFunc(maps.Values(listings), func(a, b Listing) int { return OldestFirst(a.Record, b.Record) })...)
}

func isRemoved(notes map[string]Notes, name string) bool {
	for _, n := range notes {
		if _, removed := slices.BinarySearch(n.Removed, name); removed {
			return true
		}
	}
	return false
}

func holders(notes map[string]Notes, digest piece.Name) []string {
	hosts := []string{}
	for _, n := range notes {
		hosts = append(hosts, n.Holds[digest]...)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
