package node

import (
	"slices"
	"sync"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/usage"
	"swarmboot/internal/platform/vfs"
)

// earnedImages has the placer keep those of the listed releases that the host's jobs have made worth it.
type earnedImages struct {
	placer  *prefetch.Placer
	history *records.Hint[usage.History]

	mu       sync.Mutex // guards the rest; taken before the placer's lock
	releases usage.Releases
	placed   []store.Record
	heard    bool             // the origins have sent a list
	unjudged [][]store.Record // the jobs before that
}

func (n *Node) openEarnedImages() *earnedImages {
	e := &earnedImages{placer: n.placer, history: records.OpenHint[usage.History](vfs.OS, n.path("jobs.json"), n.log)}
	n.onClose(func() error { e.history.Close(); return nil })
	if len(e.history.Get()) == 0 { // an upgraded host starts from the release that it booted last
		last, found := n.resolver.find(func(k knownImage) bool { return !k.Booted.IsZero() && !k.Image.Commit })
		if found {
			e.add([]store.Record{last.Image.Record})
		}
	}
	return e
}

// noteJob records that a new VM boots its images. A commit is one job's disk, and earns no placement.
func (n *Node) noteJob(vm records.VM) {
	var releases []store.Record
	for _, digest := range vm.Digests() {
		n.resolver.booted(digest)
		if image := n.resolver.byDigest(digest).Image; !image.Commit {
			releases = append(releases, image.Record)
		}
	}
	if len(releases) > 0 && n.isHost() {
		n.earned.add(releases)
	}
}

func (e *earnedImages) add(images []store.Record) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.heard {
		e.unjudged = append(e.unjudged[max(0, len(e.unjudged)+1-usage.KeptJobs):], images)
		return
	}
	e.history.Update(func(h usage.History) usage.History { return h.Add(e.releases, images...) })
	e.review(images)
}

// followList takes the origins' list.
func (e *earnedImages) followList(list []store.Record) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.releases = usage.ReleasesOf(list)
	e.history.Update(func(h usage.History) usage.History {
		for _, images := range e.unjudged {
			h = h.Add(e.releases, images...)
		}
		return h.Follow(e.releases)
	})
	e.heard, e.unjudged = true, nil
	e.review(nil)
}

func (e *earnedImages) includes(digest piece.Name) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return lists(e.placed, digest)
}

// review tells the placer what has changed, and puts the images that have just booted first. It needs mu.
func (e *earnedImages) review(booted []store.Record) {
	before := e.placed
	e.placed = nil
	for _, digest := range e.history.Get().Earned() {
		if release, listed := e.releases.Find(digest); listed {
			e.placed = append(e.placed, release)
		}
	}
	for _, r := range before {
		if !lists(e.placed, r.Digest) {
			e.placer.Demote(r.Digest)
		}
	}
	for _, r := range slices.Backward(e.placed) {
		if !lists(before, r.Digest) || lists(booted, r.Digest) {
			e.placer.Place(releaseOf(r))
		}
	}
}
