package pieceserver

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

var cached, uncached, slow = piece.Name{1}, piece.Name{2}, piece.Name{3}

// coldDisk answers with the way in which it was read.
type coldDisk struct{}

func (coldDisk) Uncached(name piece.Name) bool { return name == uncached }

func (coldDisk) ReadDirect(name piece.Name, _ []byte) ([]byte, bool) {
	return []byte("direct"), name == uncached
}

func TestPiecesAreReadDirectlyOnlyInAStormAndUntilAHostComplains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tries := 0
		s := store{New(Config{
			Direct: coldDisk{}, Log: slog.New(slog.DiscardHandler),
			TryRead: func(name piece.Name, _ []byte) ([]byte, bool) { tries++; return nil, name == cached },
			Read: func(name piece.Name) ([]byte, error) {
				if name == slow {
					<-t.Context().Done()
				}
				return []byte("plain"), nil
			},
		})}
		defer s.Close()
		want := func(when string, name piece.Name, way string) {
			if got, _ := s.Get(name, nil); string(got) != way {
				t.Errorf("%s, the read was %s", when, got)
			}
		}
		want("on an idle origin", uncached, "plain")
		for range maxPlainReads {
			go s.Get(slow, nil)
		}
		synctest.Wait()
		want("in a storm", uncached, "direct")
		want("for a piece that is in no pack", piece.Name{}, "plain")
		if _, found := s.TryGet(uncached, nil); found || tries > 0 {
			t.Error("a piece that will be read directly was also asked of the page cache")
		}
		if _, found := s.TryGet(cached, nil); !found {
			t.Error("a cached piece was missed")
		}
		s.Recheck(uncached)
		want("after a complaint", uncached, "plain")
	})
}

func TestOnlyAGuestsRequestCountsAsServingGuests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Log: slog.New(slog.DiscardHandler)})
		defer s.Close()
		for urgency, want := range map[piece.Urgency]bool{piece.Demand: true, piece.Soon: true, piece.Bulk: false, piece.Idle: false} {
			time.Sleep(time.Second)
			handler{s, func(piece.Name) bool { return true }}.Received(nil, &wire.Message{Kind: wire.Promote, Urgency: urgency})
			if got := s.SinceGuestAsked() == 0; got != want {
				t.Errorf("whether urgency %v counts is %v", urgency, got)
			}
		}
	})
}

func TestAHungDiskHoldsFewerThreadsThanThereArePiecesWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int32
		recovered := make(chan struct{})
		s := store{New(Config{Log: slog.New(slog.DiscardHandler), Read: func(piece.Name) ([]byte, error) {
			reads.Add(1)
			<-recovered
			return nil, nil
		}})}
		defer s.Close()
		for range maxWaiting / 2 {
			go s.Get(slow, nil)
			go s.Recheck(slow)
		}
		synctest.Wait()
		if got := reads.Load(); got != maxThreads {
			t.Errorf("%d reads are at the hung disk", got)
		}
		close(recovered)
		synctest.Wait()
		if got := reads.Load(); got != maxWaiting {
			t.Errorf("%d pieces were read once the disk had recovered", got)
		}
	})
}
