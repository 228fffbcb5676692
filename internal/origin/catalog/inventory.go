package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// Inventory is what one origin lists.
type Inventory struct {
	Run     string         `json:"run,omitempty"`
	Images  []Listing      `json:"images"`
	Tags    map[string]Tag `json:"tags"`
	Origins int            `json:"origins"` // members
	// Removed are the removed images whose data it holds, and Spared names those that gc would not free.
	Removed []Listing `json:"removed,omitempty"`
	Spared  []string  `json:"spared,omitempty"`
	// Visitors lists the hosts that are checked in, and Unaware those of them whose --origins lacks a member's address.
	// Such a host may know that member by another.
	Visitors []string `json:"visitors,omitempty"`
	Unaware  []string `json:"unaware,omitempty"`
	// CaughtUp means that CatchUp has just succeeded.
	CaughtUp bool `json:"caught_up,omitempty"`
}

// listsRemoved reports whether an image's absence from Removed means that the origin lacks it. The second release sends no such list.
func (i Inventory) listsRemoved() bool { return i.Run != "" || i.CaughtUp || len(i.Removed) > 0 }

// Inventory lists what this origin knows and holds.
func (r *Replica) Inventory() Inventory {
	r.mu.RLock()
	defer r.mu.RUnlock()
	inventory, users := Inventory{Run: r.Run, Images: r.listings(), Tags: maps.Clone(r.tags.rows), Origins: r.origins()}, r.users()
	for _, name := range sortedKeys(r.held) {
		record := r.held[name]
		if !r.names.rows[name].removed() {
			continue
		}
		inventory.Removed = append(inventory.Removed,
			Listing{Record: record, Held: true, Removed: true, Hosts: append([]string{}, users[record.Digest]...), Tags: []string{}})
		if len(r.spares(record)) > 0 {
			inventory.Spared = append(inventory.Spared, name)
		}
	}
	return inventory
}

// CatchUp returns once this origin's disk has all that the other members know, and they have heard all that it knows.
func (r *Replica) CatchUp(ctx context.Context) error {
	m, err := r.meet(ctx, Quorum{Min: 1}, false)
	for _, addr := range sortedKeys(m.silent) {
		err = errors.Join(err, m.silent[addr])
	}
	return errors.Join(err, m.intact(), r.rewrite()) // it matters most while this origin is alone
}

// rewrite puts all that the replica knows on its disk, which may have been emptied or swapped under it.
func (r *Replica) rewrite() error {
	tombstones, err := r.Shelf.Removed()
	if err != nil {
		return err
	}
	r.savingMain.Lock()
	r.mu.RLock()
	r.unsaved, r.unburied = true, r.withoutTombstone(tombstones)
	r.mu.RUnlock()
	r.savingMain.Unlock()
	return r.Shelf.WithSpareRoom(func() error { return errors.Join(r.Mend(), r.saveHosts(true)) })
}

// Stocked is an image as the whole farm sees it.
type Stocked struct {
	Listing
	Origins []string `json:"origins"` // those that hold it
	// Unsure has the origins that may hold a removed image, and are too old to say.
	Unsure []string `json:"unsure,omitempty"`
}

// Overview is the farm's images, oldest first, and its tags.
// A removed image is among them only while gc would spare it and some origin lacks it.
type Overview struct {
	Images   []Stocked
	Tags     map[string]Tag
	Origins  int // members, or those named if they are more
	Answered int

	inventories map[string]Inventory
	answers     map[string]Inventory // also by an origin's other addresses
	spared      map[string]bool
}

// Survey merges the inventories, by address, of those of the named origins that answered.
// An origin that has several addresses counts once.
func Survey(answers map[string]Inventory, named int) Overview {
	inventories, runs := map[string]Inventory{}, map[string]bool{}
	for _, origin := range sortedKeys(answers) {
		if run := answers[origin].Run; run != "" && runs[run] {
			named--
		} else {
			inventories[origin], runs[run] = answers[origin], true
		}
	}
	all := Overview{Images: []Stocked{}, Tags: map[string]Tag{}, Origins: named, Answered: len(inventories), inventories: inventories,
		spared: map[string]bool{}, answers: answers}
	places, spared := map[[2]string]int{}, all.spared
	for _, origin := range sortedKeys(inventories) {
		inventory := inventories[origin]
		all.Origins = max(all.Origins, inventory.Origins)
		for name, moves := range inventory.Tags {
			all.Tags[name] = all.Tags[name].join(moves)
		}
		for _, name := range inventory.Spared {
			spared[name] = true
		}
		for _, image := range slices.Concat(inventory.Images, inventory.Removed) {
			key := [2]string{image.Name, image.Digest.String()}
			if _, listed := places[key]; !listed {
				places[key], all.Images = len(all.Images), append(all.Images, Stocked{Listing: image, Origins: []string{}})
			}
			l := &all.Images[places[key]]
			l.Held, l.Removed, l.Hosts, l.Tags = false, l.Removed || image.Removed, union(l.Hosts, image.Hosts), union(l.Tags, image.Tags)
			l.Unfinished = l.Unfinished && image.Unfinished
			if image.Held {
				l.Origins = append(l.Origins, origin)
			}
		}
	}
	all.Images = slices.DeleteFunc(all.Images, func(l Stocked) bool { return l.Removed && (!spared[l.Name] || len(l.Origins) == all.Answered) })
	for i, image := range all.Images {
		for _, origin := range sortedKeys(inventories) {
			if image.Removed && !inventories[origin].listsRemoved() && !slices.Contains(image.Origins, origin) {
				all.Images[i].Unsure = append(all.Images[i].Unsure, origin)
			}
		}
	}
	slices.SortFunc(all.Images, func(a, b Stocked) int { return store.OldestFirst(a.Record, b.Record) })
	return all
}

// Run is that of the origin at an address.
func (all Overview) Run(origin string) string { return all.answers[origin].Run }

// Keeps reports whether gc would keep an image's data.
func (all Overview) Keeps(name string) bool {
	return all.spared[name] || slices.ContainsFunc(all.Images, func(l Stocked) bool { return l.Name == name })
}

// union keeps what one list repeats, such as an address that two hosts share.
func union(a, b []string) []string {
	return append(a, slices.DeleteFunc(slices.Clone(b), func(item string) bool { return slices.Contains(a, item) })...)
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
		unaware = union(unaware, slices.DeleteFunc(slices.Clone(all.inventories[origin].Unaware), all.visitsAll))
		var lacks []string
		for _, image := range all.Images {
			if !slices.Contains(image.Origins, origin) {
				lacks = append(lacks, image.Name)
			}
		}
		if inventory := all.inventories[origin]; !inventory.CaughtUp || inventory.Origins < all.Origins {
			reasons = append(reasons, fmt.Errorf("origin %s has yet to catch up with the others", origin))
		} else if len(lacks) > 0 {
			reasons = append(reasons, fmt.Errorf("origin %s lacks %s", origin, strings.Join(lacks, ", ")))
		}
	}
	if len(unaware) > 0 {
		reasons = append(reasons, fmt.Errorf("%d of the hosts, such as %s, would not call every origin: restart their nodes with all in --origins",
			len(unaware), slices.Min(unaware)))
	}
	return retry.Later(errors.Join(reasons...))
}
