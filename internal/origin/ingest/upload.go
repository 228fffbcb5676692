package ingest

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
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// findShare is the fewest contents that repay a goroutine's start.
const findShare = 256

// FindContents spares a publisher from compressing what is here. Its lists are too long for encoding/json to be quick.
func (u *Uploads) FindContents(w http.ResponseWriter, r *http.Request) error {
	var contents originapi.Contents
	if err := serve.Read(w, r, func(body io.Reader) error { return json.UnmarshalRead(body, &contents) }); err != nil {
		return err
	}
	lease, err := u.leases.of(r)
	if err != nil {
		return err
	}
	lookUp := lease.Find
	if r.URL.Path == originapi.PathFindUnread {
		lookUp = lease.FindUnread
		u.deal(r, lease)
	}
	finds, err := u.find(r.Context(), lookUp, contents)
	if err == nil {
		_ = json.MarshalWrite(w, finds) // fails only if the caller has gone
	}
	return err
}

func (u *Uploads) find(ctx context.Context, lookUp func(...store.Content) []store.Found, contents originapi.Contents) (originapi.Finds, error) {
	finds := make(originapi.Finds, len(contents))
	var shares sync.WaitGroup
	defer shares.Wait()
	// Neighbouring shares' pieces are mixed in the packs, so each edge is read twice. Two requests are in flight.
	share := max(findShare, 1+len(contents)/max(1, runtime.GOMAXPROCS(0)/4))
	for first := 0; first < len(contents); first += share {
		if err := u.finding.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		shares.Go(func() {
			defer u.finding.Release(1)
			copy(finds[first:], lookUp(contents[first:min(first+share, len(contents))]...))
		})
	}
	return finds, nil
}

// Offer says, for each piece, whether the store lacks it. It reads those that it has, while the publisher still has good bytes.
func (u *Uploads) Offer(r *http.Request, names []piece.Name) ([]bool, error) {
	refs := make([]piece.Ref, len(names))
	for i, name := range names {
		refs[i].Name = name
	}
	lease, err := u.leases.of(r)
	if err != nil {
		return nil, err
	}
	lacks, err := lease.Lacks(r.Context(), refs)
	return lacks, retry.Later(err)
}

// Upload stores a stream of pieces.
func (u *Uploads) Upload(w http.ResponseWriter, r *http.Request) error { return u.receive(w, r, nil) }

// Relay is Upload, for every origin. The others are the catalogue's: a caller cannot send an origin to an address.
func (u *Uploads) Relay(w http.ResponseWriter, r *http.Request) error {
	var peers []*originclient.Client
	for _, addr := range u.config.Member.OtherOrigins() {
		peer := originclient.NewPeer(addr, u.config.Keys) // on a shared connection, one slow disk would hold up every publish
		defer peer.Close()
		peers = append(peers, peer)
	}
	return u.receive(w, r, peers)
}

func (u *Uploads) receive(w http.ResponseWriter, r *http.Request, peers []*originclient.Client) error {
	showing := showingOf(r)
	see, end := u.watchUpload(showing)
	defer end()
	tally, err := originclient.RelayPieces(r.Context(), peers, showing, r.Body, func(pieces io.Reader) (uint64, error) {
		return originapi.StorePieces(u.config.Store, pieces, originapi.Watcher{Verifiers: u.verifiers, See: see, Crowded: u.noteCrowded})
	})
	if err == nil {
		_, _ = fmt.Fprint(w, tally) // fails only if the caller has gone
	}
	return err
}

// Ready checks that the store has as much of an upload as the publisher says, and then lets its lease bind it.
func (u *Uploads) Ready(r *http.Request, asked originapi.Ready) (none struct{}, _ error) {
	record := asked.Record
	if err := cmp.Or(record.Check(), serve.CallerOf(r.Context()).MayUse(record.Name)); err != nil {
		return none, serve.Refused("%w", err)
	}
	lease, err := u.leases.of(r)
	if err != nil {
		return none, err
	}
	lease.Keep(record.Digest)
	lease.sent()
	isRelease := !record.Commit && serve.CallerOf(r.Context()).Role != keys.Contributor
	_, unbound := u.config.Catalog.Image(record.Name)
	if unbound != nil && isRelease && !asked.Dealt { // a check for Whole runs beside a dealt one
		passed := u.planBeforeBinding(record)
		defer func() { passed <- err == nil }()
	}
	switch asked.Extent {
	case originapi.Indexed:
		if lease.lender.Load() == nil {
			return none, serve.Refused("nobody lends the pieces of %s", record.Name)
		}
		err = u.config.Replica.Complete(r.Context(), record, false, u.config.Store.MissingPages)
	case originapi.Whole:
		err = u.config.Replica.Complete(r.Context(), record, false, u.config.Store.Missing)
	case originapi.Sound:
		list := lease.Proof.DamagedOld
		if asked.Dealt && u.deal(r, lease) {
			list = lease.Proof.DamagedDealt
		} else if isRelease && unbound != nil || lease.lender.Load() != nil && lease.readied.Load() == nil { // the name waits for it
			list = lease.Proof.DamagedUrgently
		}
		err = u.config.Replica.Complete(r.Context(), record, u.config.Catalog.Holds(record.Name), list)
	default:
		err = serve.Refused("no upload has the extent %.20q", asked.Extent)
	}
	if err == nil && asked.Extent == originapi.Sound && !asked.Dealt && u.config.Catalog.HoldsDigest(record.Name, record.Digest) {
		u.unread.Delete(record.Name)
	}
	if err == nil {
		err = u.config.Store.SyncPacks()
	}
	if err == nil {
		lease.ready(asked)
		u.config.Catalog.Nudge() // a job may be waiting for a name that an earlier try has bound
	} else if !errors.Is(err, store.ErrIncomplete) && !errors.Is(err, originapi.ErrRefused) {
		err = retry.Later(err)
	}
	return none, err
}

// planBeforeBinding chooses a release's parent during its check, and compiles its plan during its binding, since every attach waits for both.
// The caller must say whether the check has passed. A plan that was made from part of an index would be kept, and be poor.
func (u *Uploads) planBeforeBinding(record store.Record) (passed chan<- bool) {
	verdict := make(chan bool, 1)
	u.config.Tasks.Go(func() {
		u.chooseParent(u.ctx, &record)
		if <-verdict {
			_, _ = u.config.Library.Plan(u.ctx, record) // whoever needs it hears of any failure
		}
	})
	return verdict
}

// ReadAhead spares Ready the reading of an image that the upload will mostly consist of.
func (u *Uploads) ReadAhead(r *http.Request, digest piece.Name) (none struct{}, _ error) {
	lease, err := u.leases.of(r)
	base := store.Record{Digest: digest, Size: index.AnySize}
	if err == nil && r.URL.Query().Has(originapi.DealtParameter) && u.deal(r, lease) {
		_, err = lease.Proof.DamagedDealt(r.Context(), base)
	}
	if err == nil {
		_, err = lease.Proof.DamagedOld(r.Context(), base)
	}
	return none, err
}
