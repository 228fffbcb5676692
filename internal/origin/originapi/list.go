package originapi

import (
	"context"
	"maps"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// Inventory is what one origin lists.
type Inventory struct {
	Images  []catalog.Listing      `json:"images"`
	Tags    map[string]catalog.Tag `json:"tags"`
	Origins int                    `json:"origins"` // members
}

// Listing is an image as the whole farm sees it.
type Listing struct {
	catalog.Listing
	Origins []string `json:"origins"` // those that hold it
}

// Overview is the farm's images, oldest first, and its tags.
type Overview struct {
	Images   []Listing
	Tags     map[string]catalog.Tag
	Origins  int // members, or those named if they are more
	Answered int
}

// List merges the inventories of the origins that answer, and returns an error if any does not.
func (c *Client) List(ctx context.Context) (Overview, error) {
	inventories, silent := askEach[Inventory](ctx, c, PathList, nil)
	all := Overview{Images: []Listing{}, Tags: map[string]catalog.Tag{}, Origins: len(c.origins), Answered: len(inventories)}
	places := map[[2]string]int{}
	for _, origin := range slices.Sorted(maps.Keys(inventories)) {
		inventory := inventories[origin]
		all.Origins = max(all.Origins, inventory.Origins)
		for name, moves := range inventory.Tags {
			if len(moves) > len(all.Tags[name]) {
				all.Tags[name] = moves
			}
		}
		for _, image := range inventory.Images {
			key := [2]string{image.Name, image.Digest.String()}
			if _, listed := places[key]; !listed {
				places[key], all.Images = len(all.Images), append(all.Images, Listing{image, []string{}})
			}
			l := &all.Images[places[key]]
			l.Held, l.Hosts, l.Tags = false, union(l.Hosts, image.Hosts), union(l.Tags, image.Tags)
			if image.Held {
				l.Origins = append(l.Origins, origin)
			}
		}
	}
	slices.SortFunc(all.Images, func(a, b Listing) int { return store.OldestFirst(a.Record, b.Record) })
	return all, silent
}

// union keeps what one list repeats, such as an address that two hosts share.
func union(a, b []string) []string {
	return append(a, slices.DeleteFunc(slices.Clone(b), func(item string) bool { return slices.Contains(a, item) })...)
}
