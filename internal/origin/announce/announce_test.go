package announce

import (
	"testing"

	"swarmboot/internal/image/store"
)

func TestNoNumberOfCommitsHidesAReleaseFromTheHosts(t *testing.T) {
	live := []store.Record{{Name: "rc"}}
	for range 2 * announced {
		live = append(live, store.Record{Commit: true})
	}
	if releases, commits := newest(live, false, nil), newest(live, true, nil); len(releases) != 1 || len(commits) != announced {
		t.Errorf("hosts hear of %d releases and %d commits", len(releases), len(commits))
	}
}
