package profile

import (
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/platform/vfs/crashfs"
)

func TestLaterDaysDisplaceTheSample(t *testing.T) {
	f := newFixture(t)
	m := f.publish("a", noParent, count(0, 10))
	l := f.library(crashfs.New(1))
	for _, batch := range []struct{ day, boots int }{{1, 200}, {2, sampleSize}, {1, 200}} {
		for range batch.boots {
			id := NewBootID(time.Date(2027, 1, batch.day, 0, 0, 0, 0, time.UTC))
			if err := l.Add(t.Context(), m.Digest, id, m.boot(count(0, 10))); err != nil {
				t.Fatal(err)
			}
		}
	}
	list, err := l.List(m.Digest)
	if err != nil || len(list) != sampleSize || slices.ContainsFunc(list, func(s Summary) bool { return !strings.HasPrefix(s.ID, "2027-01-02/") }) {
		t.Fatal(list, err)
	}
}
