package origin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/go-json-experiment/json"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// findShare is how many contents one goroutine looks up: enough to repay its start, and few enough to spread the reading.
const findShare = 256

// findContents spares a publisher from compressing what is here. Its lists are too long for encoding/json to be quick.
func (o *Origin) findContents(w http.ResponseWriter, r *http.Request) error {
	var contents originapi.Contents
	if err := readRequest(w, r, func(body io.Reader) error { return json.UnmarshalRead(body, &contents) }); err != nil {
		return err
	}
	lease, err := o.leases.of(r)
	if err != nil {
		return err
	}
	finds, err := o.find(r.Context(), lease.Lease, contents)
	if err == nil {
		_ = json.MarshalWrite(w, finds) // fails only if the caller has gone
	}
	return err
}

func (o *Origin) find(ctx context.Context, lease *store.Lease, contents originapi.Contents) (originapi.Finds, error) {
	finds := make(originapi.Finds, len(contents))
	var shares sync.WaitGroup
	defer shares.Wait()
	for first := 0; first < len(contents); first += findShare {
		if err := o.finding.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		shares.Go(func() {
			defer o.finding.Release(1)
			copy(finds[first:], lease.Find(contents[first:min(first+findShare, len(contents))]...))
		})
	}
	return finds, nil
}

// offer says, for each piece, whether the store lacks it. It reads those that it has, while the publisher still has good bytes.
func (o *Origin) offer(r *http.Request, names []piece.Name) ([]bool, error) {
	refs := make([]piece.Ref, len(names))
	for i, name := range names {
		refs[i].Name = name
	}
	lease, err := o.leases.of(r)
	if err != nil {
		return nil, err
	}
	lacks, err := lease.Lacks(r.Context(), refs)
	return lacks, retry.Later(err)
}

func (o *Origin) upload(w http.ResponseWriter, r *http.Request) error { return o.receive(w, r, nil) }

// relay is upload, for every origin. The others are the catalogue's: a caller cannot send an origin to an address.
func (o *Origin) relay(w http.ResponseWriter, r *http.Request) error {
	var peers []*originapi.Client
	for _, addr := range o.otherOrigins() {
		peer := originapi.NewPeer(addr, o.peers.ring) // on a shared connection, one slow disk would hold up every publish
		defer peer.Close()
		peers = append(peers, peer)
	}
	return o.receive(w, r, peers)
}

func (o *Origin) receive(w http.ResponseWriter, r *http.Request, peers []*originapi.Client) error {
	showing := showingOf(r)
	tally, err := originapi.RelayPieces(r.Context(), peers, showing, r.Body, func(pieces io.Reader) (uint64, error) {
		return originapi.StorePieces(o.store, pieces, o.watchUpload(showing))
	})
	if err == nil {
		_, _ = fmt.Fprint(w, tally) // fails only if the caller has gone
	}
	return err
}
