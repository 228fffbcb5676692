package raftlog_test

import (
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/origin/raftlog"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestALargeEntryIsNotWrittenAgainWithEachSmallOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		a, large := f.start("a"), strings.Repeat("x", 200<<10)
		a.set("hosts=" + large)
		for i := range 10 {
			a.set(fmt.Sprint("tag=", i))
		}
		f.stop("a")
		loaded := &words{}
		_, _, err := raftlog.Load(f.disk("a"), "/store", loaded)
		if size := must.Get(f.disk("a").Stat("/store/log.json")).Size(); err != nil || size > 10<<10 || loaded.get("hosts") != large {
			t.Errorf("the log has %d bytes, and loading it gave %v", size, err)
		}
	})
}
