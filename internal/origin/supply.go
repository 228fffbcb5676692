package origin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/originapi"
)

// supplyBytes is how much is gathered for one write. Guests' pieces cannot overtake what has been written.
const supplyBytes = 128 << 10

// givePieces serves other origins' copiers, and `verify`. It leaves out what it has no good copy of.
func (o *Origin) givePieces(w http.ResponseWriter, r *http.Request) error {
	names, err := decode[[]piece.Name](w, r)
	if err != nil {
		return err
	}
	var stream []byte
	for i, name := range names {
		if stored, err := o.read(name); err == nil {
			stream = originapi.AppendPiece(stream, name, stored)
		}
		if len(stream) >= supplyBytes || i == len(names)-1 {
			if err := send(w, stream); err != nil || i == len(names)-1 {
				return err // if the stream is broken, the caller sees no more of it
			}
			yieldLink(r.Context(), o.pieceServer)
			stream = stream[:0]
		}
	}
	return nil
}

func (o *Origin) giveStock(*http.Request, struct{}) (originapi.Stock, error) {
	live, _ := o.catalog.Live()
	removed, _ := o.catalog.Spared()
	stock := originapi.Stock{Farm: o.catalog.Farm(), Images: append(removed, live...), Profiles: map[piece.Name]uint64{}}
	slices.Reverse(stock.Images) // the newest is likeliest to be booted
	for _, image := range live {
		if boots, _ := o.library.List(image.Digest); len(boots) > 0 { // unreadable ones cannot be copied anyway
			stock.Profiles[image.Digest] = cmp.Or(xxh3.Hash(fmt.Append(nil, boots)), 1)
		}
	}
	for name := range o.reread.Range {
		stock.Reread = append(stock.Reread, name.(string))
	}
	return stock, nil
}

func (o *Origin) listBoots(_ *http.Request, digest piece.Name) ([]profile.Summary, error) {
	if err := o.checkDigest(digest); err != nil {
		return nil, err
	}
	return o.library.List(digest)
}

func (o *Origin) giveBoot(_ *http.Request, wanted originapi.Boot) (originapi.Boot, error) {
	boot, err := o.library.Boot(wanted.Digest, wanted.ID)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("boot %.80q: %w", wanted.ID, originapi.ErrNotFound)
	}
	if err == nil {
		wanted.Data, err = boot.MarshalBinary()
	}
	return wanted, err
}
