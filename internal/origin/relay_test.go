package origin

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestThreeOriginsStoreOnceWhatThePublisherSendsOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, image := newRig(t, 3), randomImage(1, 5<<20)
		most := int64(len(image)) * 101 / 100
		_, sent, err := uploadToAll(t.Context(), r.client(keys.Publisher), "rc", image)
		if err != nil || sent > most {
			t.Fatalf("sent %d bytes: %v", sent, err)
		}
		for _, s := range r.origins {
			s.restart()
			if !s.has("rc") || s.store.Size() > most {
				t.Errorf("origin %s has the image: %v, in %d bytes", s.addr, s.has("rc"), s.store.Size())
			}
		}
	})
}

func TestACutRelayBindsNoNameAndCanBeRepeated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, image := newRig(t, 2), randomImage(1, 3<<20)
		client := r.client(keys.Publisher)
		r.origins[1].gate.budget.Store(1 << 20)
		_, _, err := uploadToAll(t.Context(), client, "rc", image)
		wantRetry(t, err)
		for _, s := range r.origins {
			_, err := s.store.Image("rc")
			wantError(t, err, originapi.ErrNotFound)
		}
		_, _, err = uploadToAll(t.Context(), client, "rc", image)
		if err != nil || !r.origins[0].has("rc") || !r.origins[1].has("rc") {
			t.Fatal(err)
		}
	})
}

// A tiny image is one batch, so whichever origin's disk is full, one of the two runs has it behind the relay.
func TestARelayReportsItsPeersFullDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for full := range 2 {
			r := newRig(t, 2)
			r.publish("introduces-the-origins", tinyImage)
			r.origins[full].disk.(*crashfs.FS).SetHook(func(op crashfs.Op) error {
				if op.Changes() && strings.HasSuffix(op.Path, ".pack") {
					return syscall.ENOSPC
				}
				return nil
			})
			_, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), "rc", randomImage(1, 4096))
			if err == nil || !strings.Contains(err.Error(), r.origins[full].addr) || !strings.Contains(err.Error(), "no space") {
				t.Errorf("with origin %d full: %v", full, err)
			}
			for _, s := range r.origins {
				_, err := s.catalog.Image("rc")
				wantError(t, err, originapi.ErrNotFound)
			}
		}
	})
}

// followPreviews checks a host in, and returns what it hears of uploads.
func (r *rig) followPreviews(at *site) (_ <-chan originapi.Preview, leave func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	joined, previews := make(chan struct{}), make(chan originapi.Preview, 8)
	host := r.client(keys.Node, at)
	host.SpeakFor(identity.Open(identity.Config{FS: crashfs.New(1), Path: "/host.json", Location: identity.Location{Addr: "host.invalid:1"}, Log: quiet,
		VMs: func() []piece.Name { return nil }}))
	join := sync.OnceFunc(func() { close(joined) })
	following.Go(func() {
		host.Follow(ctx, originclient.Follower{Self: grid.Member{Addr: "host.invalid:1", Rack: "r"}, Log: quiet,
			Report:   func() (none originapi.Report) { return none },
			OnRoster: func([]grid.Member) { join() }, OnImages: func([]store.Record) {},
			OnPreview: func(p originapi.Preview) { previews <- p }})
	})
	<-joined
	return previews, func() { cancel(); following.Wait() }
}

func TestHostsHearOfAPageOnlyOnceItsPiecesHaveArrived(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		previews, leave := r.followPreviews(r.origins[0])
		defer leave()
		send := func(name piece.Name, stored []byte) error {
			s := r.client(keys.Publisher).OpenStream(t.Context(), r.origins[0].addr, originapi.PathUpload, originapi.Showing{Audience: originapi.Everyone, Upload: "u"}, func(error) {})
			s.Count(name, store.Describe(must.Get(piece.Decode(nil, stored))))
			must.Get(s.Write(originapi.AppendPiece(nil, name, stored)))
			s.Close()
			return s.Wait()
		}
		stored := piece.Raw.Encode(nil, randomImage(1, piece.BlockSize))
		builder := index.NewBuilder(send)
		must.Pass(t, builder.Add(index.Entry{Length: piece.BlockSize, Ref: piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}}))
		must.Get(builder.FinishTree(piece.BlockSize))
		time.Sleep(5 * time.Second)
		if len(previews) > 0 {
			t.Fatal("the host has heard of a page whose piece the origin lacks")
		}
		must.Pass(t, send(piece.Sum(stored), stored))
		<-previews
	})
}

// The peer sees only an origin as its caller, so the relay must judge the audience.
func TestARelayShowsHostsOnlyWhatItsCallerMayShow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("introduces-the-origins", tinyImage)
		ctx := t.Context()
		previews, leave := r.followPreviews(r.origins[1])
		defer leave()

		ring := must.Get(r.ring.IssueTo(keys.Holder{Role: keys.Contributor, Prefix: "rc"}))
		job := must.Get(originclient.NewClient([]string{r.origins[0].addr, r.origins[1].addr}, ring, keys.Contributor))
		defer job.Close()
		send := func(client *originclient.Client, audience originapi.Audience, number byte) piece.Name {
			return must.Get(publish.Run(ctx, publish.Config{Stream: bytes.NewReader(randomImage(number, 4096)), Name: fmt.Sprint("rc", number),
				To: func(ctx context.Context) (publish.Destination, error) {
					return upload.Start(ctx, client, upload.Options{Audience: audience})
				}})).Digest
		}
		send(job, originapi.Everyone, 1)
		send(r.client(keys.Publisher), originapi.Nobody, 2)
		shown := send(r.client(keys.Publisher), originapi.Everyone, 3)
		if first := <-previews; first.Page.Name != shown || first.Audience != originapi.Everyone {
			t.Errorf("the host first heard of %+v", first)
		}
	})
}
