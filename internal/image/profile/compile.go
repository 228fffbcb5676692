package profile

import (
	"cmp"
	"context"
	"slices"

	"swarmboot/internal/image/index"
)

const (
	// enoughBoots of its own make an image's plan independent of its ancestors.
	enoughBoots = 3
	// A record of fewer pieces, about 4 MB, never outweighs a real boot, however many of them there are.
	probePieces = 64
	// pageLead: an index page goes this many times earlier than the first hot piece below it,
	// since a guest may reach that piece long before the hot set does.
	pageLead = 16
)

// Generation is an image and the boots recorded on it.
type Generation struct {
	Index *index.Index
	Boots []Boot
}

// Compile makes the plan for the first image of a lineage; the rest are its ancestors, nearest first.
// The same lineage always gives the same plan. It is nil if the boots say nothing about the image.
func Compile(ctx context.Context, lineage []Generation) (*Plan, error) {
	shortest, ok := shortestBoot(lineage)
	if !ok {
		return nil, nil
	}
	image, err := readLayout(ctx, lineage[0].Index)
	if err != nil {
		return nil, err
	}
	read := newSites(image)
	var paths []path
	for age, g := range lineage {
		// Older boots only make up the numbers, so that they cannot outvote newer ones.
		room := sampleSize
		if len(paths) > 0 {
			room = enoughBoots
		}
		boots := slices.DeleteFunc(slices.Clone(g.Boots), func(b Boot) bool { return len(b.Offsets) < shortest })
		if len(paths) >= room || len(boots) == 0 {
			continue
		}
		translate := func(b Boot) Boot { return b }
		if age > 0 {
			inheritance, err := readInheritance(ctx, g.Index, image)
			if err != nil {
				continue // It may have been collected since.
			}
			translate = inheritance.translate
		}
		for len(paths) < room && len(boots) > 0 { // a boot may turn out to name no piece
			batch := boots[:min(len(boots), room-len(paths))]
			more, err := read.paths(ctx, batch, translate)
			if err != nil {
				return nil, err
			}
			paths, boots = append(paths, more...), boots[len(batch):]
		}
	}
	t := newTally(read.refs, paths)
	if len(t.refs) == 0 {
		return nil, ctx.Err()
	}
	return t.plan(read), ctx.Err()
}

// shortestBoot is the length below which a record is no boot, but a probe or a guest that failed early.
// Those would make what real boots read look rare. It reports false if there are no records.
func shortestBoot(lineage []Generation) (int, bool) {
	var lengths []int
	for _, g := range lineage {
		for _, boot := range g.Boots {
			lengths = append(lengths, len(boot.Offsets))
		}
	}
	if len(lengths) == 0 {
		return 0, false
	}
	slices.Sort(lengths)
	return max(lengths[len(lengths)*3/4]/16, min(lengths[len(lengths)-1]/16, probePieces)), true
}

func (t *tally) plan(read *sites) *Plan {
	merged := t.merged()
	hot := t.bulk(merged)
	pages := t.pagesFor(read, hot)
	plan := &Plan{Boots: len(t.boots), Pieces: make([]Planned, 0, len(merged)+len(pages)), Hot: make([]int32, 0, len(hot)+len(pages))}
	listed := make([]int32, len(merged)) // each piece's index in plan.Pieces
	for i, p := range merged {
		listed[p] = int32(i)
		plan.Pieces = append(plan.Pieces, Planned{Ref: t.refs[p], Boots: uint8(t.counts[p])})
	}
	for i, p := range hot {
		for ; len(pages) > 0 && pages[0].first/pageLead <= i; pages = pages[1:] {
			plan.Hot = append(plan.Hot, int32(len(plan.Pieces)))
			plan.Pieces = append(plan.Pieces, Planned{Ref: pages[0].ref})
		}
		plan.Hot = append(plan.Hot, listed[p])
	}
	return plan
}

type neededPage struct {
	page
	first int // the place in the hot set of the first piece below the page
}

// pagesFor returns the index pages above the sites where hot pieces were read, in the order in which they are needed.
func (t *tally) pagesFor(read *sites, hot []int32) []neededPage {
	places := slices.Repeat([]int{len(hot)}, len(t.refs))
	for i, p := range hot {
		places[p] = i
	}
	type hotSite struct {
		offset int64
		place  int
	}
	hotSites := make([]hotSite, 0, len(hot))
	for site, p := range t.pieceAt {
		if p >= 0 && t.hot(p) {
			hotSites = append(hotSites, hotSite{read.offsets[site], places[p]})
		}
	}
	slices.SortFunc(hotSites, func(a, b hotSite) int { return cmp.Compare(a.offset, b.offset) })
	var needed []neededPage
	for _, page := range read.image.pages {
		for len(hotSites) > 0 && hotSites[0].offset < page.start {
			hotSites = hotSites[1:]
		}
		first := len(hot)
		for i := 0; i < len(hotSites) && hotSites[i].offset < page.end; i++ {
			first = min(first, hotSites[i].place)
		}
		if first < len(hot) {
			needed = append(needed, neededPage{page, first})
		}
	}
	slices.SortStableFunc(needed, func(a, b neededPage) int { return cmp.Compare(a.first, b.first) })
	return needed[:min(len(needed), maxPlanPieces/2)]
}
