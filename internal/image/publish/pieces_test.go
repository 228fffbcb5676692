package publish

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// numbers compresses differently under each encoder.
func numbers(from, count int) (data []byte) {
	for i := range count {
		data = fmt.Appendf(data, "%016x", (from+i)*(from+i))
	}
	return data
}

func TestPublishingAgainRestoresALostPackInItsOwnEncoder(t *testing.T) {
	data := numbers(0, 1<<16)
	for _, codec := range []piece.Codec{piece.Zstd, piece.Libzstd} {
		disk := crashfs.New(1)
		mustRun(t, disk, Config{Name: "a", Stream: bytes.NewReader(data), Codec: codec})
		must.Pass(t, disk.RemoveAll("store/packs"))
		mustRun(t, disk, stream("a", data))
		imagetest.MustHold(t, disk, "a", data)
	}
}

func TestPublishingAgainFollowsTheIndexThroughMixedEncoders(t *testing.T) {
	disk, older := crashfs.New(1), numbers(0, 1<<16)
	mustRun(t, disk, Config{Name: "a", Stream: bytes.NewReader(older), Codec: piece.Zstd})
	packs, err := disk.ReadDir("store/packs")
	must.Pass(t, err)
	newer := slices.Concat(older, numbers(1<<20, 1<<14))
	mustRun(t, disk, stream("b", newer))
	for _, pack := range packs {
		must.Pass(t, disk.Remove("store/packs/"+pack.Name()))
	}
	mustRun(t, disk, Config{Name: "twins", Stream: bytes.NewReader(older), Codec: piece.LZ4}) // the same content, under other names
	mustRun(t, disk, stream("b", newer))
	imagetest.MustHold(t, disk, "b", newer)

	newer[5]++
	_, _, err = run(t.Context(), disk, stream("b", newer))
	imagetest.MustSay(t, err, "already names other bytes")
}

// halfHeld is a destination of which only a part has its pieces.
type halfHeld struct{ Destination }

func (h halfHeld) Find(contents ...store.Content) []store.Found {
	finds := h.Destination.Find(contents...)
	for i := range finds {
		finds[i].Held = false
	}
	return finds
}

func TestAPieceFromAnUnknownEncoderKeepsItsName(t *testing.T) {
	disk, data := crashfs.New(1), numbers(0, 1024)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(true), zstd.WithSingleSegment(true))
	must.Pass(t, err)
	stored := encoder.EncodeAll(data, []byte{byte(piece.Zstd)})
	s, err := store.Open(disk, "store")
	must.Pass(t, err)
	defer s.Close()
	w, err := s.NewWriter()
	must.Pass(t, err)
	must.Pass(t, w.Add(piece.Sum(stored), stored), w.Commit())
	want, _ := mustRun(t, disk, stream("a", data))

	c := stream("b", data)
	c.To = func(ctx context.Context) (Destination, error) {
		to, err := ToStore(ctx, disk, "store")
		return halfHeld{to}, err
	}
	if got, err := Run(t.Context(), c); err != nil || got.Digest != want.Digest {
		t.Errorf("got %s, %v", got.Digest, err)
	}
}

func TestAStoreTakesNoPieceThatLacksItsContent(t *testing.T) {
	to, err := ToStore(t.Context(), crashfs.New(1), "store")
	must.Pass(t, err)
	defer to.Close()
	stored := piece.Raw.Encode(nil, []byte("wrong"))
	imagetest.MustSay(t, to.Add(piece.Sum(stored), stored, store.Describe([]byte("right"))), "does not decode")
}

// Repairs make old pieces again, so a library whose output changes must be added beside the old one, and not in its place.
func TestTheEncodersAreStable(t *testing.T) {
	names := map[piece.Codec]string{piece.Zstd: "526e516f8e63bd7d", piece.Libzstd: "1f3e81cb8a2fa850"}
	for codec, want := range names {
		if !piece.HasLibzstd {
			want = names[piece.Zstd]
		}
		if got := piece.Sum(codec.Encode(nil, numbers(0, 4096))).String()[:16]; got != want {
			t.Errorf("codec %d gives %s", codec, got)
		}
	}
}
