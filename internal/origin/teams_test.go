package origin

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/direct"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// A team's client here leaves every check to the origins.
type team struct {
	*originclient.Client
	links *direct.Source
}

func (r *rig) team(role keys.Role, prefix string) team {
	ring := must.Get(r.ring.IssueTo(keys.Holder{Role: role, Prefix: prefix}))
	var addrs []string
	for _, s := range r.origins {
		addrs = append(addrs, s.addr)
	}
	t := team{must.Get(originclient.NewClient(addrs, ring, role)), must.Get(direct.Open(direct.Config{Origins: addrs, Keys: ring, Role: role, Log: r.origins[0].log}))}
	r.t.Cleanup(func() { t.Close(); t.links.Close() })
	return t
}

func (t team) publish(ctx context.Context, name string, image []byte, tags ...string) (store.Record, error) {
	return publish.Run(ctx, publish.Config{Stream: bytes.NewReader(image), Name: name, To: func(ctx context.Context) (publish.Destination, error) {
		u, err := upload.Start(ctx, t.Client, upload.Options{})
		if err == nil {
			u.PlanTags(tags)
		}
		return u, err
	}})
}

func (t team) publishWithPart(ctx context.Context, name string, disk []byte, path string) (store.Record, error) {
	return publish.Run(ctx, publish.Config{Stream: bytes.NewReader(disk), Name: name, Parts: []publish.PartFile{{Name: "memory", Path: path}},
		To: func(ctx context.Context) (publish.Destination, error) {
			return upload.Start(ctx, t.Client, upload.Options{})
		}})
}

// gets tries both ways to a piece, which must agree.
func (t team) gets(tt *testing.T, name piece.Name) bool {
	tt.Helper()
	_, byCall := t.Piece(tt.Context(), name)
	_, byLink := t.links.Get(tt.Context(), piece.Ref{Name: name}, piece.Need{})
	if (byCall == nil) != (byLink == nil) {
		tt.Errorf("a call gave %v, and a link %v", byCall, byLink)
	}
	return byCall == nil || byLink == nil
}

func TestATeamSeesAndChangesOnlyItsOwnImages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newRig(t, 2), t.Context()
		r.publishTagged("b-1", randomImage(1, 1<<20), "b-latest", "a-lent")
		a := r.team(keys.Publisher, "a-")
		must.Get(a.publish(ctx, "a-1", randomImage(2, 1<<20), "a-latest"))
		must.Get(r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "a-lent", Image: catalog.Ref{Name: "a-1"}}, 0))
		must.Get(r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "b-borrowed", Image: catalog.Ref{Name: "a-1"}}, 0))

		second := func(_ any, err error) error { return err }
		tag := func(tagging catalog.Tagging) error { return second(a.Tag(ctx, tagging, 0)) }
		refusals := map[string]error{
			"publish and tag outside": second(a.publish(ctx, "a-2", tinyImage, "b-latest")),
			"tag another's":           tag(catalog.Tagging{Tag: "a-mine", Image: catalog.Ref{Name: "b-1"}}), "untag": tag(catalog.Tagging{Tag: "b-latest"}),
			"move another's tag": tag(catalog.Tagging{Tag: "b-latest", Image: catalog.Ref{Name: "a-1"}}), "go back": tag(catalog.Tagging{Tag: "a-lent", Back: true}),
			"remove": second(a.Remove(ctx, []string{"a-1", "b-1"})), "pardon": a.Pardon(ctx), "forget": second(a.Forget(ctx, "host.invalid:1", true)),
			"gc": second(a.Collect(ctx, originclient.Retention{KeepLast: 1})), "plans": second(a.Upload(r.origins[0].addr, "x").Plans(ctx, nil)),
		}
		for _, word := range []string{"b-1", "b-latest", "b-none", "a-lent"} {
			if image, err := a.LookUp(ctx, r.origins[0].addr, word); err == nil || errors.Is(err, store.ErrNotFound) {
				t.Errorf("a lookup of %s gave %v, %v", word, image, err)
			}
			refusals["usage "+word] = second(a.Usage(ctx, originapi.Listing{Listing: catalog.Listing{Record: store.Record{Name: word}}, Origins: []string{r.origins[0].addr}}))
			_, _, refusals["hold "+word] = a.Hold(ctx, originapi.Hold{Name: word})
		}
		for what, err := range refusals {
			if !errors.Is(err, originapi.ErrRefused) {
				t.Errorf("%s gave %v", what, err)
			}
		}
		own := must.Get(a.List(ctx))
		if len(own.Images) != 1 || !slices.Equal(own.Images[0].Tags, []string{"a-latest"}) || len(own.Tags) != 1 {
			t.Errorf("it lists %+v and %+v", own.Images, own.Tags)
		}
		r.wantTag("b-latest", "b-1")
	})
}

func TestADigestOpensNoOtherTeamsImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx, secret := newRig(t, 2), t.Context(), randomImage(1, 1<<20)
		early := r.publish("b-1", secret)
		a := r.team(keys.Contributor, "a-")
		own := must.Get(a.publish(ctx, "a-1", randomImage(2, 1<<20)))
		late, removed := r.publish("b-2", randomImage(3, 1<<20)), r.publish("b-3", randomImage(4, 1<<20))
		must.Pass(t, r.remove("b-3"))
		r.awaitCopies("b-1", "b-2")
		if !a.gets(t, own.Digest) {
			t.Error("it cannot read its own image")
		}
		for _, image := range []store.Record{early, late, removed} {
			if a.gets(t, image.Digest) {
				t.Errorf("it has read the root of %s", image.Name)
			}
			// It names the digest as its own, and then lists that page as a piece of data, which a host would decode for it.
			u := must.Get(upload.Start(ctx, a.Client, upload.Options{}))
			pages := index.NewBuilder(func(name piece.Name, stored []byte) error {
				return u.Add(name, stored, store.Describe(must.Get(piece.Decode(nil, stored))))
			})
			root := piece.Ref{Name: image.Digest, Size: uint32(len(must.Get(r.client(keys.Publisher).Piece(ctx, image.Digest))))}
			must.Pass(t, pages.Add(index.Entry{Length: 4096, Ref: root}))
			for _, taken := range []store.Record{{Digest: image.Digest, Size: image.Size}, {Digest: must.Get(pages.Finish(4096)), Size: 4096}} {
				taken.Name = "a-taken"
				_, err := u.Finish(ctx, taken)
				wantError(t, err, originapi.ErrRefused)
			}
			u.Close()
		}
		if again := must.Get(a.publish(ctx, "a-same", secret)); again.Digest != early.Digest || !a.gets(t, early.Digest) {
			t.Error("it cannot read the same bytes once it has published them itself")
		}
	})
}

// N3560: a piece's hash is enough to read it, and an origin asks early publishers for pieces by their hashes.
func TestATeamsEarlyPublishIsAskedOnlyForItsOwnPieces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newRig(t, 1), t.Context()
		s, a := r.origins[0], r.team(keys.Publisher, "a-")
		pullAll := func(image store.Record) {
			must.Pass(t, index.New(s.store, image.Digest, image.Size).Walk(ctx, piece.Demand, nil, func(e index.Entry) error {
				if s.uploads.Pull(ctx, e.Ref.Name, piece.Demand) == nil {
					return errors.New("nobody lends a piece of " + image.Name)
				}
				return nil
			}))
		}
		var heard atomic.Int64
		lease := a.Upload(s.addr, "listener")
		must.Get(lease.Take(ctx))
		serve := must.Get(lease.Lend(ctx, func(piece.Name) ([]byte, error) { heard.Add(1); return nil, nil }))
		go func() { _ = serve() }() // it ends with the test

		must.Get(publish.Run(ctx, publish.Config{Stream: bytes.NewReader(randomImage(1, 1<<20)), Name: "b-1", To: func(ctx context.Context) (publish.Destination, error) {
			return upload.Start(ctx, r.team(keys.Publisher, "b-").Client, upload.Options{Name: "b-1", Early: true, Bootable: func(image store.Record) {
				pullAll(image)
				must.Pass(t, lease.Ready(ctx, must.Get(a.publish(ctx, "a-1", tinyImage)), originapi.Indexed))
				pullAll(image)
			}})
		}}))
		if heard.Load() > 0 {
			t.Errorf("team a has heard the hashes of %d of team b's pieces", heard.Load())
		}
	})
}

// N3561: the origin has no page to find when the publish asks about its disk's root, and the part's many questions follow.
func TestATeamAddsALargePartToBytesThatAnotherOnceHad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const blocks = 5000
		r, disk, random := newRig(t, 1), randomImage(1, 1<<20), randomImage(2, blocks*piece.BlockSize)
		digest := r.publish("b-1", disk).Digest
		must.Pass(t, r.remove("b-1"))
		r.collect(originclient.Retention{})
		if _, err := r.client(keys.Publisher).Piece(t.Context(), digest); err == nil {
			t.Fatal("gc has left the root page")
		}
		part := must.Get(os.Create(filepath.Join(t.TempDir(), "part")))
		for i := range int64(blocks) { // each is a piece
			must.Get(part.WriteAt(random[i*piece.BlockSize:][:piece.BlockSize], i*2*piece.MaxPlain))
		}
		must.Pass(t, part.Close())
		must.Get(r.team(keys.Publisher, "a-").publishWithPart(t.Context(), "a-1", disk, part.Name()))
	})
}

// N3562: a leaf of one image is the root of another that has just its bytes.
func TestATeamReadsItsImageOfWhichAnotherHasPublishedASlice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, whole := newRig(t, 1), make([]byte, (index.MaxLeafRows+1)*piece.MaxPlain)
		for i := range index.MaxLeafRows + 1 { // each is a piece
			binary.BigEndian.PutUint32(whole[i*piece.MaxPlain:], uint32(i+1))
		}
		a, part := r.team(keys.Publisher, "a-"), filepath.Join(t.TempDir(), "part")
		must.Pass(t, os.WriteFile(part, tinyImage, 0o600))
		own := must.Get(a.publishWithPart(t.Context(), "a-1", whole, part))
		var pages []piece.Name // the root, the disk's root, and then its first leaf
		var ends []int64
		must.Pass(t, index.New(r.origins[0].store, own.Digest, own.Size).Walk(t.Context(), piece.Demand, func(page piece.Ref, off, length int64) error {
			pages, ends = append(pages, page.Name), append(ends, off+length)
			return nil
		}, nil))
		if r.publish("b-1", whole[:ends[2]]).Digest != pages[2] {
			t.Fatal("the slice's root is not that leaf")
		} else if !a.gets(t, pages[2]) {
			t.Error("it cannot read a page of its own image")
		}
	})
}
