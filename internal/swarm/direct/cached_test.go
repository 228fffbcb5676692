package direct

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm/cache"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func cached(t *testing.T, source *Source) *Cached {
	c := NewCached(source, must.Get(cache.Open(cache.Config{FS: crashfs.New(1), Dir: "/cache", Limit: cache.MinLimit})), func(piece.Name, []byte) {})
	t.Cleanup(func() { must.Pass(t, c.Close()) })
	return c
}

// largeRefs overstates the pieces' sizes, so that only four fit the first window.
func largeRefs() (refs []piece.Ref) {
	for name := range pieces {
		refs = append(refs, piece.Ref{Name: name, Size: piece.MaxPlain})
	}
	return refs
}

var patiently = poll.Wait{Limit: time.Minute, Every: time.Millisecond}

func TestNoRequestOfAReadersGuestCountsAsUrgent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		source, servers := openWithServers(t, time.Hour, pieceserver.Config{Read: sound})
		c, refs := cached(t, source), largeRefs()
		c.Prefetch(1, refs[1:], piece.Soon)
		if got := must.Get(c.Get(t.Context(), refs[0], piece.NewGuest().Reads())); !bytes.Equal(got, pieces[refs[0].Name]) {
			t.Errorf("got %q", got)
		}
		patiently.Until(t, "the cache has every piece", func() bool {
			return !slices.ContainsFunc(refs, func(ref piece.Ref) bool { return !c.Has(ref.Name) })
		})
		if since := servers[0].SinceGuestAsked(); since < 24*time.Hour {
			t.Errorf("the origin had an urgent request %v ago", since)
		}
	})
}

func TestPrefetchBeyondTheWindowWaitsAndCanBeForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		refs, release := largeRefs(), make(chan struct{})
		forgotten, last := refs[8:90], refs[90]
		var fetchedInVain atomic.Bool
		c := cached(t, open(t, time.Hour, func(name piece.Name) ([]byte, error) {
			<-release
			if slices.ContainsFunc(forgotten, func(ref piece.Ref) bool { return ref.Name == name }) {
				fetchedInVain.Store(true)
			}
			return sound(name)
		}))
		c.Prefetch(1, refs[:8], piece.Bulk)
		c.Prefetch(2, forgotten, piece.Soon)
		c.Prefetch(1, []piece.Ref{last}, piece.Bulk)
		c.Forget(2)
		close(release)
		patiently.Until(t, "the last piece has come", func() bool { return c.Has(last.Name) })
		if fetchedInVain.Load() {
			t.Error("a forgotten piece was fetched")
		}
	})
}

func TestAGuestGetsAPieceThatOnlyAnEarlyPublisherHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var pulls atomic.Int32
		source, servers := openWithServers(t, time.Minute, pieceserver.Config{Read: empty, Pull: func(_ context.Context, name piece.Name, urgency piece.Urgency) []byte {
			if urgency == piece.Idle || pulls.Add(1) < 3 { // The publisher is away at first.
				return nil
			}
			return pieces[name]
		}})
		ref := largeRefs()[0]
		if got, err := cached(t, source).Get(t.Context(), ref, piece.NewGuest().Reads()); !bytes.Equal(got, pieces[ref.Name]) {
			t.Errorf("got %q, %v", got, err)
		}
		if since := servers[0].SinceGuestAsked(); since < 24*time.Hour {
			t.Errorf("the origin had an urgent request %v ago", since)
		}
	})
}

func TestAGuestsReadOfALostPieceFailsInTheEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := cached(t, open(t, 200*time.Millisecond, empty))
		patiently.Until(t, "a read fails with that cause", func() bool { // On a busy machine, silence can fail it first.
			_, err := c.Get(t.Context(), largeRefs()[0], piece.NewGuest().Reads())
			return errors.Is(err, ErrNoCopy)
		})
	})
}
