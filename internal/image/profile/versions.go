package profile

import (
	"cmp"
	"fmt"
	"maps"
	"sync"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
)

// changeLog lets another origin ask only for the samples that have changed.
type changeLog struct {
	mu    sync.Mutex
	count uint64                // of changes in this run
	last  map[piece.Name]uint64 // the number of each sample's latest
}

// noteChange follows each change to an image's sample.
func (l *Library) noteChange(digest piece.Name) {
	l.log.mu.Lock()
	l.log.count++
	l.log.last[digest] = l.log.count
	l.log.mu.Unlock()
	l.planner.noteChange(digest)
}

// Versions gives, for each image whose boots have changed since an earlier call, a number that stands for them. That is 0 if none is left.
// next is for the following call. Since 0, it gives every image that has boots.
func (l *Library) Versions(since uint64) (versions map[piece.Name]uint64, next uint64) {
	l.log.mu.Lock()
	changed := map[piece.Name]bool{}
	if since <= l.log.count {
		for digest, number := range l.log.last {
			if number >= since {
				changed[digest] = true
			}
		}
	}
	next = l.log.count + 1
	l.log.mu.Unlock()
	if since == 0 {
		all, err := l.digests()
		maps.Copy(changed, all)
		if err != nil {
			next = since
		}
	}
	versions = map[piece.Name]uint64{}
	for digest := range changed {
		switch boots, err := l.List(digest); {
		case err != nil: // they cannot be copied now, so they count as changed until they can
			next = since
		case len(boots) > 0:
			versions[digest] = cmp.Or(xxh3.Hash(fmt.Append(nil, boots)), 1)
		case since > 0:
			versions[digest] = 0
		}
	}
	return versions, next
}
