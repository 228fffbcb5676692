package replica

import (
	"net/http"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
)

// supplyBytes is how much is gathered for one write. Guests' pieces cannot overtake what has been written.
const supplyBytes = 128 << 10

// GivePieces serves other origins' copiers, and `verify`. It leaves out what it has no good copy of.
func (r *Replica) GivePieces(w http.ResponseWriter, req *http.Request, mayRead func(keys.Holder, piece.Name) bool) error {
	names, err := serve.Decode[[]piece.Name](w, req)
	if err != nil {
		return err
	}
	key := serve.CallerOf(req.Context()).Holder
	names = slices.DeleteFunc(names, func(name piece.Name) bool { return !mayRead(key, name) })
	var stream []byte
	for i, name := range names {
		if stored, err := r.Read(name); err == nil {
			stream = originapi.AppendPiece(stream, name, stored)
		}
		if len(stream) >= supplyBytes || i == len(names)-1 {
			if err := serve.Send(w, stream); err != nil || i == len(names)-1 {
				return err // if the stream is broken, the caller sees no more of it
			}
			r.config.Guests.YieldLink(req.Context())
			stream = stream[:0]
		}
	}
	return nil
}
