package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"

	"github.com/go-json-experiment/json"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// findShare is the fewest contents that repay a goroutine's start.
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
	lookUp := lease.Find
	if r.URL.Path == originapi.PathFindUnread {
		lookUp = lease.FindUnread
	}
	finds, err := o.find(r.Context(), lookUp, contents)
	if err == nil {
		_ = json.MarshalWrite(w, finds) // fails only if the caller has gone
	}
	return err
}

func (o *Origin) find(ctx context.Context, lookUp func(...store.Content) []store.Found, contents originapi.Contents) (originapi.Finds, error) {
	finds := make(originapi.Finds, len(contents))
	var shares sync.WaitGroup
	defer shares.Wait()
	// Neighbouring shares' pieces are mixed in the packs, so each edge is read twice. Two requests are in flight.
	share := max(findShare, 1+len(contents)/max(1, runtime.GOMAXPROCS(0)/4))
	for first := 0; first < len(contents); first += share {
		if err := o.finding.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		shares.Go(func() {
			defer o.finding.Release(1)
			copy(finds[first:], lookUp(contents[first:min(first+share, len(contents))]...))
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
	var peers []*originclient.Client
	for _, addr := range o.otherOrigins() {
		peer := originclient.NewPeer(addr, o.peers.ring) // on a shared connection, one slow disk would hold up every publish
		defer peer.Close()
		peers = append(peers, peer)
	}
	return o.receive(w, r, peers)
}

func (o *Origin) receive(w http.ResponseWriter, r *http.Request, peers []*originclient.Client) error {
	showing := showingOf(r)
	tally, err := originclient.RelayPieces(r.Context(), peers, showing, r.Body, func(pieces io.Reader) (uint64, error) {
		return originapi.StorePieces(o.store, pieces, o.watchUpload(showing))
	})
	if err == nil {
		_, _ = fmt.Fprint(w, tally) // fails only if the caller has gone
	}
	return err
}

// ready checks that the store has as much of an upload as the publisher says, and then lets its lease bind it.
func (o *Origin) ready(r *http.Request, asked originapi.Ready) (none struct{}, _ error) {
	record := asked.Record
	if err := cmp.Or(record.Check(), callerOf(r.Context()).MayAdd(record.Name)); err != nil {
		return none, refused("%w", err)
	}
	lease, err := o.leases.of(r)
	if err != nil {
		return none, err
	}
	lease.Keep(record.Digest)
	if _, unbound := o.catalog.Image(record.Name); unbound != nil && lease.extent(record.Digest) == "" && !record.Commit && callerOf(r.Context()).Role != keys.Contributor {
		passed := o.planBeforeBinding(record)
		defer func() { passed <- err == nil }()
	}
	switch asked.Extent {
	case originapi.Indexed:
		if lease.lender.Load() == nil {
			return none, refused("nobody lends the pieces of %s", record.Name)
		}
		err = o.complete(r.Context(), duty{Record: record}, o.store.MissingPages)
	case originapi.Whole:
		err = o.complete(r.Context(), duty{Record: record}, o.store.Missing)
	case originapi.Sound:
		err = o.complete(r.Context(), duty{record, o.catalog.Holds(record.Name)}, lease.Proof.DamagedOld)
	default:
		err = refused("no upload has the extent %.20q", asked.Extent)
	}
	if err == nil && asked.Extent == originapi.Sound && o.catalog.HoldsDigest(record.Name, record.Digest) {
		o.census.unread.Delete(record.Name)
	}
	if err == nil {
		err = o.store.SyncPacks()
	}
	if err == nil {
		lease.readied.Store(&asked)
		o.catalog.Nudge() // a job may be waiting for a name that an earlier try has bound
	} else if !errors.Is(err, store.ErrIncomplete) && !errors.Is(err, originapi.ErrRefused) {
		err = retry.Later(err)
	}
	return none, err
}

// planBeforeBinding chooses a release's parent during its check, and compiles its plan during its binding, since every attach waits for both.
// The caller must say whether the check has passed. A plan that was made from part of an index would be kept, and be poor.
func (o *Origin) planBeforeBinding(record store.Record) (passed chan<- bool) {
	verdict := make(chan bool, 1)
	o.tasks.Go(func() {
		if o.chooseParent(o.ctx, &record) == nil && <-verdict {
			_, _ = o.library.Plan(o.ctx, record) // whoever needs it hears of any failure
		}
	})
	return verdict
}

// chooseParent replaces a parent that the store lacks with the most alike image.
func (o *Origin) chooseParent(ctx context.Context, record *store.Record) (err error) {
	if _, unknown := o.store.ByDigest(record.Parent); unknown != nil {
		record.Parent, err = o.store.Closest(ctx, *record, o.isRelease)
	}
	return err
}

// readAhead spares ready the reading of an image that the upload will mostly consist of.
func (o *Origin) readAhead(r *http.Request, digest piece.Name) (none struct{}, _ error) {
	lease, err := o.leases.of(r)
	if err == nil {
		_, err = lease.Proof.DamagedOld(r.Context(), store.Record{Digest: digest, Size: index.AnySize})
	}
	return none, err
}
