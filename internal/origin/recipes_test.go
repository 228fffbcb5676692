package origin

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// rebuildBytes give each of the streams of an upload enough pieces for a file of ends, however it deals them.
const rebuildBytes = 24 << 20

// rebuilt changes one block in every piece, or nearly.
func rebuilt(image []byte) []byte {
	image = slices.Clone(image)
	for at := 0; at < len(image); at += 12 * piece.BlockSize {
		image[at+100]++
	}
	return image
}

// sendRebuild returns the bytes that went to the origins.
func sendRebuild(ctx context.Context, client *originclient.Client, image []byte, slow bool, codec piece.Codec) (sent int64, err error) {
	var u *upload.Upload
	_, err = publish.Run(ctx, publish.Config{Stream: bytes.NewReader(image), Name: "next", Codec: codec,
		To: func(ctx context.Context) (_ publish.Destination, err error) {
			u, err = upload.Start(ctx, client, upload.Options{Name: "next", RereadLater: true, Recipes: true, SlowLinks: slow})
			synctest.Wait() // until the origins have said whether they take recipes
			return u, err
		}})
	return u.Sent(), err
}

func TestARebuildGoesAsRecipesOnlyWhereThatIsSafeAndPays(t *testing.T) {
	old := randomImage(1, rebuildBytes)
	next := rebuilt(old)
	for name, c := range map[string]struct {
		slow, short bool
		role        keys.Role
		prefix      string
	}{
		"a slow link":   {slow: true, short: true, role: keys.Publisher},
		"a quick link":  {role: keys.Publisher},
		"a contributor": {slow: true, role: keys.Contributor, prefix: "n"}, // Plans would name other images' pieces.
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, 2)
				_, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), "old", old)
				must.Pass(t, err)
				ring := must.Get(r.ring.IssueTo(keys.Holder{Role: c.role, Prefix: c.prefix}))
				client := must.Get(originclient.NewClient([]string{r.origins[0].addr, r.origins[1].addr}, ring, c.role))
				defer client.Close()
				sent := must.Get(sendRebuild(t.Context(), client, next, c.slow, 0))
				if short := sent < int64(len(next))*3/4; short != c.short || !r.origins[0].has("next") || !r.origins[1].has("next") {
					t.Errorf("%d bytes went for an image of %d", sent, len(next))
				}
			})
		})
	}
}

func TestNoRecipeNeedsADonorThatOneOriginLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, old := newRig(t, 2), randomImage(1, rebuildBytes)
		r.publish("introduces-the-origins", tinyImage)
		writer := must.Get(r.origins[0].store.NewWriter())
		for plain := range slices.Chunk(old, 12*piece.BlockSize) {
			stored := piece.Raw.Encode(nil, plain)
			must.Pass(t, writer.Add(piece.Sum(stored), stored))
		}
		must.Pass(t, writer.Commit())
		must.Get(sendRebuild(t.Context(), r.client(keys.Publisher), rebuilt(old), true, 0))
		if !r.origins[1].has("next") {
			t.Error("the other origin lacks the image")
		}
	})
}

// The origins compress with the default codec, so here no recipe gives its piece.
func TestARecipeThatMisleadsBindsNoNameAndAsksForARepeat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, old := newRig(t, 2), randomImage(1, rebuildBytes)
		for block := range slices.Chunk(old, piece.BlockSize) {
			clear(block[3000:])
		}
		client := r.client(keys.Publisher)
		_, _, err := uploadToAll(t.Context(), client, "old", old)
		must.Pass(t, err)
		_, err = sendRebuild(t.Context(), client, rebuilt(old), true, piece.LZ4)
		wantError(t, err, store.ErrIncomplete)
		_, _, err = uploadToAll(t.Context(), client, "next", old) // other bytes
		must.Pass(t, err)
	})
}

func TestAPartGoesAsRecipesAndKeepsItsBytes(t *testing.T) {
	old, path := randomImage(1, rebuildBytes), filepath.Join(t.TempDir(), "memory")
	memory := rebuilt(old)[:rebuildBytes-777]
	must.Pass(t, os.WriteFile(path, memory, 0o600))
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		client := r.client(keys.Publisher)
		_, _, err := uploadToAll(t.Context(), client, "old", old)
		must.Pass(t, err)
		var u *upload.Upload
		next := must.Get(publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(tinyImage), Name: "next", Parts: []publish.PartFile{{Name: "memory", Path: path}},
			To: func(ctx context.Context) (_ publish.Destination, err error) {
				u, err = upload.Start(ctx, client, upload.Options{Name: "next", RereadLater: true, Recipes: true, SlowLinks: true})
				synctest.Wait()
				return u, err
			}}))
		if u.Sent() > rebuildBytes*3/4 {
			t.Errorf("%d bytes went for a part of %d", u.Sent(), len(memory))
		}
		for _, o := range r.origins {
			var got []byte
			for _, e := range must.Get(index.New(o.store, next.Digest, next.Size).Lookup(t.Context(), piece.Need{}, nil, next.Size, index.MaxSize)) {
				got = append(got, must.Get(piece.Decode(nil, must.Get(o.store.Read(e.Ref.Name))))...)
			}
			if !bytes.Equal(got, memory) {
				t.Errorf("the part has other bytes on %s", o.addr)
			}
		}
	})
}
