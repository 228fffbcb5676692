package dashboard

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// Warmth counts the hosts that are up and have fetched their part of an image, are doing so, or have too small a cache.
type Warmth struct {
	Done    int `json:"done"`
	Pending int `json:"pending"`
	NoRoom  int `json:"no_room"`
}

// countWarmth adds one host.
func countWarmth(images map[string]Warmth, states map[string]originapi.WarmState) {
	for image, state := range states {
		sum := images[image]
		switch state {
		case originapi.WarmDone:
			sum.Done++
		case originapi.WarmFailed:
			sum.NoRoom++
		default:
			sum.Pending++
		}
		images[image] = sum
	}
}

// Of spells the counts for a farm of so many hosts.
func (w Warmth) Of(hosts int) string {
	text := fmt.Sprintf("%d of %s", w.Done, english.Plural(hosts, "host", ""))
	if w.Pending > 0 {
		text += fmt.Sprintf(", %d under way", w.Pending)
	}
	if w.NoRoom > 0 {
		text += fmt.Sprintf(", %d short of cache", w.NoRoom)
	}
	return text
}

// shelve says which of the images an origin holds.
func (h *Health) shelve(listings []catalog.Listing) {
	for _, image := range listings {
		if image.Held {
			h.Images = append(h.Images, image.Name)
		} else {
			h.Lacking, h.CopyLag = h.Lacking+1, max(h.CopyLag, time.Since(image.Published))
			if image.Stage == catalog.Bootable {
				h.Unfinished++
			}
		}
	}
}

// AllBut is the short form of Health.Images, for a member that has the same list of images.
type AllBut struct {
	Names []string `json:"names,omitempty"`
	UpTo  uint64   `json:"-"` // the newest image's Seq when that member asked
}

// shelveAllBut is shelve for only the images that an origin does not hold.
func (h *Health) shelveAllBut(unheld []catalog.Listing) {
	h.shelve(unheld)
	h.AllBut = &AllBut{}
	for _, image := range unheld {
		h.AllBut.Names = append(h.AllBut.Names, image.Name)
	}
	slices.Sort(h.AllBut.Names)
}

// spellOut turns the short form into Images.
func (h *Health) spellOut(listings []catalog.Listing) {
	if h.AllBut == nil {
		return
	}
	for _, image := range listings {
		if _, lacks := slices.BinarySearch(h.AllBut.Names, image.Name); !lacks && image.Seq <= h.AllBut.UpTo {
			h.Images = append(h.Images, image.Name)
		}
	}
	h.AllBut = nil
}

// sumImages takes listings with the oldest first, and VMs with the slowest boot first. Boots that ended before wholeSince may be missing.
func sumImages(listings []catalog.Listing, vms []*VM, warmth map[string]Warmth, wholeSince time.Time) []Image {
	type meaning struct {
		name   string
		digest piece.Name
	}
	byImage := map[meaning][]*VM{}
	for _, vm := range vms {
		if image := (meaning{vm.Image, vm.Digest}); !vm.recalled {
			byImage[image] = append(byImage[image], vm)
		}
	}
	images := []Image{}
	for _, l := range slices.Backward(listings) {
		image := Image{Name: l.Name, Digest: l.Digest, Size: l.Size, Published: l.Published, Stage: l.Stage, Tags: l.Tags, Labels: l.Labels, Warm: warmth[l.Name]}
		vms := byImage[meaning{l.Name, l.Digest}]
		for _, vm := range vms {
			if vm.Since().After(image.LastAttached) {
				image.LastAttached = vm.Since()
			}
		}
		image.Tally = tally(vms)
		image.Partial, image.Storms = l.Published.Before(wholeSince), append([]Storm{}, storms(l, vms, wholeSince)...)
		if !image.Partial {
			image.Release = releaseOf(l.Published, l.Publishing, vms)
		}
		images = append(images, image)
	}
	return images
}

// Latest is the image's latest storm, if it has had one.
func (image Image) Latest() Storm {
	if len(image.Storms) == 0 {
		return Storm{}
	}
	return image.Storms[0]
}

// setOrigins lists the origins, and for each image those that hold it.
func (v *View) setOrigins(origins []Origin) {
	holders := map[string][]Origin{}
	for i, origin := range origins {
		if mismatch := origin.Key.Mismatch(v.Health.Key); origin.Up && mismatch != "" {
			origins[i].Problems = append(slices.Clip(origin.Problems), mismatch)
		}
		origins[i].Slow = origin.Up && slices.ContainsFunc(v.Bottlenecks, func(b Bottleneck) bool { return b.Party == Origins && b.general() })
		for _, name := range origin.Images {
			holders[name] = append(holders[name], origin)
		}
	}
	v.Origins, v.Images = origins, slices.Clone(v.Images)
	for i, image := range v.Images {
		v.Images[i].Origins = []string{}
		for _, origin := range holders[image.Name] {
			v.Images[i].Origins = append(v.Images[i].Origins, origin.Addr)
		}
	}
}
