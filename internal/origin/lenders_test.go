package origin

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/ingest"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// earlyImage has more pieces than an origin pulls at once.
var earlyImage = randomImage(2, 2*ingest.MaxPulls*piece.MaxPlain/4)

// publishEarly is publishInStages for earlyImage.
func (r *rig) publishEarly(least int, between func(record store.Record, kill func())) error {
	ctx, kill := context.WithCancel(r.t.Context())
	defer kill()
	_, err := publish.Run(ctx, publish.Config{Stream: bytes.NewReader(earlyImage), Name: "rc2",
		To: func(ctx context.Context) (publish.Destination, error) {
			u, err := upload.Start(ctx, r.client(keys.Publisher),
				upload.Options{Least: least, Name: "rc2", Early: true, Bootable: func(record store.Record) { between(record, kill) }})
			if err == nil {
				u.PlanTags([]string{"latest"})
			}
			return u, err
		}})
	return err
}

func TestOriginsPullEveryPieceFromAnEarlyPublisher(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, least := range []int{0, 2} { // which decides whether the origins relay
			r := newRig(t, 2)
			must.Pass(t, r.publishEarly(least, func(record store.Record, _ func()) {
				r.expectOnlyBootable()
				var pulling sync.WaitGroup
				defer pulling.Wait()
				for _, s := range r.origins {
					must.Pass(t, index.New(s.store, record.Digest, record.Size).Walk(t.Context(), piece.Demand,
						func(piece.Ref, int64, int64) error { return nil }, func(e index.Entry) error {
							for _, urgency := range []piece.Urgency{piece.Demand, piece.Soon, piece.Bulk, piece.Idle} {
								pulling.Go(func() {
									if got := piece.Sum(s.uploads.Pull(t.Context(), e.Ref.Name, urgency)) == e.Ref.Name; got == (urgency == piece.Idle) {
										t.Errorf("a pull at urgency %v: %v", urgency, got)
									}
								})
							}
							return nil
						}))
					if s.uploads.Pull(t.Context(), piece.Name{1}, piece.Demand) != nil {
						t.Error("a piece of no image was lent")
					}
				}
			}))
			r.awaitSafe()
		}
	})
}

// onlyPages withholds the pieces, as if the upload had not reached them.
type onlyPages struct{ *upload.Upload }

func (p onlyPages) Add(name piece.Name, stored []byte, content store.Content) error {
	if !index.IsPage(stored) {
		return nil
	}
	return p.Upload.Add(name, stored, content)
}

func TestTheSameCommandResumesForAKilledEarlyPublisher(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		h := r.joined(0)
		ctx, kill := context.WithCancel(t.Context())
		defer kill()
		_, err := publish.Run(ctx, publish.Config{Stream: bytes.NewReader(earlyImage), Name: "rc2",
			To: func(ctx context.Context) (publish.Destination, error) {
				u, err := upload.Start(ctx, r.client(keys.Publisher), upload.Options{Name: "rc2", Early: true, Bootable: func(store.Record) {
					must.Pass(t, h.attach(ctx, "rc2"))
					kill()
				}})
				return onlyPages{u}, err
			}})
		expectUnknown(t, err)
		r.restore(r.backup())
		r.expectOnlyBootable()
		record := must.Get(r.origins[0].catalog.Image("rc2"))
		if _, err := h.ResolveStale(t.Context(), catalog.Ref{Name: "rc2"}); !retry.Worthwhile(err) || r.client(keys.Node).Gone(t.Context(), record.Digest) {
			t.Errorf("with no publisher, an attach gives %v, or the image counts as freed", err)
		}
		must.Pass(t, r.publishEarly(0, func(store.Record, func()) { must.Pass(t, h.attach(t.Context(), "rc2")) }))
		r.awaitSafe()
	})
}

func TestALenderThatHangsOrLiesSpoilsNoPull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, stored := newRig(t, 1), piece.Raw.Encode(nil, tinyImage)
		s := r.origins[0]
		lend := func(id string, find func() []byte) {
			lease := r.client(keys.Publisher).Upload(s.addr, id)
			must.Get(lease.Take(t.Context()))
			serve := must.Get(lease.Lend(t.Context(), func(piece.Name) ([]byte, error) { return find(), nil }))
			go func() { _ = serve() }() // it ends with the test
		}
		lend("liar", func() []byte { return []byte("other bytes") })
		if got := s.uploads.Pull(t.Context(), piece.Sum(stored), piece.Demand); got != nil {
			t.Errorf("the origin passes on %q", got)
		}
		lend("hung", func() []byte { <-t.Context().Done(); return nil })
		lend("honest", func() []byte { return stored })
		if !bytes.Equal(s.uploads.Pull(t.Context(), piece.Sum(stored), piece.Demand), stored) {
			t.Error("the honest lender's piece does not arrive")
		}
		lease := r.client(keys.Publisher).Upload(s.addr, "none")
		must.Get(lease.Take(t.Context()))
		if lease.Ready(t.Context(), r.publish("rc", tinyImage), originapi.Indexed) == nil {
			t.Error("an index alone is enough, although nobody lends the pieces")
		}
	})
}

const pulledPieces = 32

// pulledFirst has each of the last pieces pulled by one origin, while the origins' disks hold up the bulk.
type pulledFirst struct {
	*upload.Upload
	rig *rig

	mu    sync.Mutex
	names []piece.Name
	adds  []func() error
}

func (p *pulledFirst) Add(name piece.Name, stored []byte, content store.Content) error {
	if index.IsPage(stored) {
		return p.Upload.Add(name, stored, content)
	}
	stored = bytes.Clone(stored)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.names, p.adds = append(p.names, name), append(p.adds, func() error { return p.Upload.Add(name, stored, content) })
	return nil
}

func (p *pulledFirst) Finish(ctx context.Context, record store.Record) (store.Record, error) {
	t, origins := p.rig.t, p.rig.origins
	var mends []func()
	for _, s := range origins {
		mends = append(mends, s.hangOn(func(op crashfs.Op) bool { return op.Kind == crashfs.ReadDir })) // An offer lists the packs.
	}
	for _, add := range p.adds {
		must.Pass(t, add())
	}
	for i, name := range p.names[len(p.names)-pulledPieces:] {
		if piece.Sum(origins[i%len(origins)].uploads.Pull(ctx, name, piece.Demand)) != name {
			t.Errorf("piece %s was not lent", name)
		}
	}
	for _, mend := range mends {
		mend()
	}
	return p.Upload.Finish(ctx, record)
}

func TestAPulledPieceIsNotSentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		image := randomImage(3, 10<<20)                      // The batches that can be under way hold little more than half of it.
		for least, copies := range map[int]int{0: 1, 2: 2} { // With --min-origins, the publisher sends each origin its own copy.
			r := newRig(t, 2)
			u := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{Least: least, Name: "rc2", Early: true}))
			record := must.Get(publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(image), Name: "rc2",
				To: func(context.Context) (publish.Destination, error) { return &pulledFirst{Upload: u, rig: r}, nil }}))
			if most := copies * len(image) * 101 / 100; u.Sent() > int64(most) {
				t.Errorf("with least %d the publisher sent %d bytes, and %d were enough", least, u.Sent(), most)
			}
			r.restore(r.backup())
			for _, s := range r.origins {
				if !s.hasData(record) {
					t.Errorf("with least %d, %s lacks pieces after a power cut", least, s.addr)
				}
			}
		}
	})
}
