package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// Listing is an image as an operator sees it.
type Listing struct {
	store.Record
	Stage   Stage    `json:"stage"`
	Held    bool     `json:"held,omitempty"` // by the origin that lists it
	Hosts   []string `json:"hosts"`          // those with a VM on it, running or kept
	Tags    []string `json:"tags"`
	Removed bool     `json:"removed,omitempty"`
}

// Listings returns the images that are not removed, the oldest first.
func (c *Catalog) Listings() []Listing {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.listings(c.live)
}

// UnheldListings is Listings for the images that the store has no record of, and some others. current says whether the farm's latest
// change is that of a receipt, so that its holder has the same images.
func (c *Catalog) UnheldListings(as Receipt, others []string) (_ []Listing, current bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.listings(c.liveAmong(c.unheld, setOf(others))), as.Farm != "" && as == c.state.receipt()
}

// listings describes some images. The caller holds mu.
func (c *Catalog) listings(records []store.Record) []Listing {
	if len(records) == 0 {
		return []Listing{}
	}
	listings, users, tags := make([]Listing, 0, len(records)), users(c.hosts()), c.state.tagsByImage()
	for _, record := range records {
		name := c.state.Names[record.Name]
		record.Provenance = c.state.Provenance[record.Name]
		listings = append(listings, Listing{Record: record, Stage: name.stage(), Held: c.holds(name), Removed: !name.live(),
			Hosts: append([]string{}, users[record.Digest]...), Tags: append([]string{}, tags[record.Name]...)})
	}
	return listings
}

// Inventory is what one origin lists.
type Inventory struct {
	Summary
	Run    string         `json:"run"`
	Images []Listing      `json:"images"` // with the removed ones that gc would spare
	Tags   map[string]Tag `json:"tags"`
	// Doubt says why the list may be out of date, unless the farm has confirmed it.
	Doubt string `json:"doubt,omitempty"`
	// Visitors lists the hosts that are checked in, and Unaware those of them whose --origins lacks a member's address.
	// Such a host may know that member by another.
	Visitors []string `json:"visitors,omitempty"`
	Unaware  []string `json:"unaware,omitempty"`
}

// Inventory lists what this origin knows and holds. If any images are named, it lists no others.
func (c *Catalog) Inventory(names ...string) Inventory {
	inventory := Inventory{Summary: c.Summary()}
	c.mu.RLock()
	defer c.mu.RUnlock()
	trash, live := c.state.Trash, c.live
	if len(names) > 0 {
		named := setOf(names)
		trash, live = c.trashAmong(maps.Keys(named)), c.liveAmong(named)
	}
	held, unheld := c.sparedAmong(trash)
	inventory.Images, inventory.Tags = c.listings(slices.Concat(held, unheld, live)), maps.Clone(c.state.Tags)
	return inventory
}

// Stocked is an image as the whole farm sees it.
type Stocked struct {
	Listing
	Origins []string `json:"origins"` // those that hold it
}

// Arriving reports whether the image's upload is unfinished on every origin.
func (s Stocked) Arriving() bool { return s.Stage == Bootable && len(s.Origins) == 0 }

// Overview is the farm's images, oldest first, and its tags.
// A removed image is among them only while gc would spare it, and one origin has it and another does not.
type Overview struct {
	Farm     FarmID
	Images   []Stocked
	Tags     map[string]Tag
	Origins  int // members, or those named if they are more
	Answered int
	Doubt    string // see Inventory

	inventories map[string]Inventory
	answers     map[string]Inventory // also by an origin's other addresses
	kept        map[string]store.Record
}

// Survey combines the inventories, by address, of those of the named origins that answered. The one that has applied most of the
// log says what exists. An origin that has several addresses counts once.
func Survey(answers map[string]Inventory, named int) Overview {
	inventories, runs := map[string]Inventory{}, map[string]bool{}
	var newest Inventory
	for _, origin := range sortedKeys(answers) {
		answer := answers[origin]
		if runs[answer.Run] {
			named--
			continue
		}
		inventories[origin], runs[answer.Run] = answer, true
		if newest.Run == "" || answer.outranks(newest) {
			newest = answer
		}
	}
	all := Overview{Farm: newest.Farm, Images: []Stocked{}, Tags: newest.Tags, Origins: max(named, newest.Origins), Answered: len(inventories), Doubt: newest.Doubt,
		inventories: inventories, answers: answers, kept: map[string]store.Record{}}
	places := map[string]int{}
	for _, image := range newest.Images {
		image.Held = false
		places[image.Name], all.kept[image.Name] = len(all.Images), image.Record
		all.Images = append(all.Images, Stocked{Listing: image, Origins: []string{}})
	}
	for _, origin := range sortedKeys(inventories) {
		for _, image := range inventories[origin].Images {
			if i, listed := places[image.Name]; listed && all.Images[i].Digest == image.Digest {
				all.Images[i].Hosts = union(all.Images[i].Hosts, image.Hosts)
				if image.Held {
					all.Images[i].Origins = append(all.Images[i].Origins, origin)
				}
			}
		}
	}
	all.Images = slices.DeleteFunc(all.Images, func(l Stocked) bool { return l.Removed && (len(l.Origins) == 0 || len(l.Origins) == all.Answered) })
	slices.SortFunc(all.Images, func(a, b Stocked) int { return store.OldestFirst(a.Record, b.Record) })
	return all
}

// outranks reports whether one inventory is a better account of the farm than another.
func (i Inventory) outranks(other Inventory) bool {
	switch {
	case (i.Farm == "") != (other.Farm == ""):
		return i.Farm != ""
	case (i.Doubt == "") != (other.Doubt == ""):
		return i.Doubt == ""
	default:
		return i.Decided > other.Decided
	}
}

// Run is that of the origin at an address.
func (all Overview) Run(origin string) string { return all.answers[origin].Run }

// Keeps reports whether gc would keep an image's data.
func (all Overview) Keeps(name string) bool { return all.Kept(name).Name != "" }

// Kept returns the record of an image whose data gc would keep, removed or not. It is zero for any other.
func (all Overview) Kept(name string) store.Record { return all.kept[name] }

// union keeps what one list repeats, such as an address that two hosts share.
func union(a, b []string) []string {
	return append(slices.Clip(a), slices.DeleteFunc(slices.Clone(b), func(item string) bool { return slices.Contains(a, item) })...)
}

// visitsAll reports whether a host is checked in with every origin.
func (all Overview) visitsAll(host string) bool {
	for _, inventory := range all.inventories {
		if !listed(inventory.Visitors, host) {
			return false
		}
	}
	return true
}

// Replaceable fails unless any one origin's disk could be lost with no harm: each has caught up, and lists all that gc would keep.
func (all Overview) Replaceable() error {
	if all.Origins < 2 {
		return errors.New("the farm has only one origin")
	}
	if all.Answered < all.Origins {
		return retry.Later(fmt.Errorf("only %d of the farm's %d origins answered, or are among those named", all.Answered, all.Origins))
	}
	var reasons []error
	var unaware []string
	for _, origin := range sortedKeys(all.inventories) {
		inventory := all.inventories[origin]
		unaware = union(unaware, slices.DeleteFunc(slices.Clone(inventory.Unaware), all.visitsAll))
		var lacks []string
		for _, image := range all.Images {
			if !slices.Contains(image.Origins, origin) {
				lacks = append(lacks, image.Name)
			}
		}
		switch {
		case inventory.Doubt != "":
			reasons = append(reasons, fmt.Errorf("origin %s has yet to catch up with the others: %s", origin, inventory.Doubt))
		case inventory.Origins < all.Origins:
			reasons = append(reasons, fmt.Errorf("origin %s has yet to join the others", origin))
		case len(lacks) > 0:
			reasons = append(reasons, fmt.Errorf("origin %s lacks %s", origin, strings.Join(lacks, ", ")))
		}
	}
	if len(unaware) > 0 {
		reasons = append(reasons, fmt.Errorf("%d of the hosts, such as %s, would not call every origin: restart their nodes with all in --origins",
			len(unaware), slices.Min(unaware)))
	}
	return retry.Later(errors.Join(reasons...))
}
