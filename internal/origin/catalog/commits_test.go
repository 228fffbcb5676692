package catalog

import (
	"slices"
	"testing"
)

func TestACommitThatHasHadATagCountsAsARelease(t *testing.T) {
	f := newFarm(t)
	f.do(binding("release"))
	for _, name := range []string{"promoted", "debug1", "debug2"} {
		commit := binding(name)
		commit.Bind.Record.Commit = true
		f.do(commit)
	}
	f.do(tagging("promoted", "latest"))
	f.do(tagging("", "latest"))
	removed := f.do(Command{Retire: &Retention{KeepLast: 1, Newest: f.Summary().Seq}}).Retired.Removed
	if !slices.Equal(removed, []string{"release", "debug1"}) {
		t.Errorf("keeping the last of each kind removed %v", removed)
	}
}
