package catalog

import (
	"slices"
	"testing"
	"time"
)

func TestADeletedTagKeepsItsImagesForAWeek(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc1", "stable"))
	f.do(binding("rc2"))
	removedAfter := func(elapsed time.Duration) []string {
		f.state.Clock += elapsed
		f.do(tagging("", "stable")) // a repeat adds no time
		return f.do(Command{Retire: &Retention{KeepLast: 1, KeepTagged: 1, Newest: f.Summary().Seq}}).Retired.Removed
	}
	if removed := slices.Concat(removedAfter(0), removedAfter(undoTime-time.Hour)); len(removed) > 0 {
		t.Errorf("within the week, gc removes %v", removed)
	}
	if removed := removedAfter(time.Hour); !slices.Equal(removed, []string{"rc1"}) {
		t.Errorf("after the week, gc removes %v", removed)
	}
}
