package ingest

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
)

// MaxPulls is how many pieces one publisher is asked for at once. They fill 1 Gb/s at a distance of 30 ms.
const MaxPulls = 256

// promoteAfter bounds a prefetch's wait behind demand, since a promotion that comes just before its pull is lost.
const promoteAfter = 750 * time.Millisecond

// A lender is an early publisher, from which the origin pulls the pieces that hosts ask for before the upload has brought them.
// The origin also keeps those, so that they cross the publisher's link only once. It may fail to keep any of them,
// since the publisher offers every piece before the image is whole. See journal/early-publish.md.
type lender struct {
	demand, prefetch chan pull
	gone             <-chan struct{}
	promotions       sync.Map // by the name of a prefetched piece, a channel that is closed if a guest comes to wait for it
	// only has the keys of the pieces that a team may be asked for, since a piece's hash is the right to it. It is nil for other publishers.
	only atomic.Pointer[map[uint64]bool]

	pulled      chan []byte // on their way to the store, as AppendPiece writes them
	stopKeeping context.CancelFunc
	kept        chan struct{} // closed once keeping has stopped, and the pieces are committed
}

type pull struct {
	name   piece.Name
	answer chan []byte // it has room for the answer, which is nil if the publisher lacks the piece
}

// Borrow serves a lender for as long as its request lasts.
func (u *Uploads) Borrow(w http.ResponseWriter, r *http.Request) error {
	lease, err := u.leases.of(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	keeping, stopKeeping := context.WithCancel(ctx)
	l := &lender{demand: make(chan pull), prefetch: make(chan pull), gone: ctx.Done(),
		pulled: make(chan []byte, MaxPulls), stopKeeping: stopKeeping, kept: make(chan struct{})}
	u.config.Tasks.Go(func() { l.keep(keeping, u.config.Store) })
	if serve.CallerOf(r.Context()).Prefix != "" {
		l.only.Store(new(map[uint64]bool))
	}
	lease.lender.Store(l)
	asked := make(chan pull, MaxPulls)
	defer close(asked)
	u.config.Tasks.Go(func() { // the handler's return ends any read
		answers, buf := bufio.NewReaderSize(r.Body, piece.MaxStored), new([piece.MaxStored]byte)
		for p := range asked {
			if stored, err := originapi.ReadLent(answers, p.name, buf); err != nil {
				cancel()
			} else {
				l.offerToStore(p.name, stored)
				p.answer <- bytes.Clone(stored)
			}
		}
	})
	for names := []byte{}; ctx.Err() == nil && serve.Send(w, names) == nil; {
		names = names[:0]
		for p, more := l.next(true); more; p, more = l.next(false) {
			asked <- p
			names = append(names, p.name[:]...)
			if len(asked) == cap(asked) { // only an answer makes room, so the names must leave
				break
			}
		}
	}
	return nil
}

// AdmitPulls lets a team's early publish be asked for its image's pieces. The store must have the whole index.
func (u *Uploads) AdmitPulls(r *http.Request, image store.Record) error {
	lease, err := u.leases.of(r)
	if err != nil {
		return err
	}
	l, own := lease.lender.Load(), map[uint64]bool{}
	if l == nil { // Ready refuses it
		return nil
	}
	err = index.New(u.config.Store, image.Digest, image.Size).Walk(r.Context(), piece.Bulk, nil, func(entry index.Entry) error {
		own[entry.Ref.Name.Key()] = true
		return nil
	})
	if err == nil {
		l.only.Store(&own)
	}
	return err
}

func (l *lender) mayHear(name piece.Name) bool {
	only := l.only.Load()
	return only == nil || (*only)[name.Key()]
}

// offerToStore drops a piece if the disk is behind, since guests wait for the pulls that follow.
func (l *lender) offerToStore(name piece.Name, stored []byte) {
	if stored == nil {
		return
	}
	select {
	case l.pulled <- originapi.AppendPiece(nil, name, stored):
	default:
	}
}

// keep stores the pieces that are pulled before ctx ends.
func (l *lender) keep(ctx context.Context, st *store.Store) {
	defer close(l.kept)
	var storing sync.WaitGroup
	defer storing.Wait()
	stream, pieces := io.Pipe()
	defer pieces.Close()
	storing.Go(func() {
		defer stream.Close()
		_, _ = originapi.StorePieces(st, stream, originapi.Watcher{}) // the upload meets any failure
	})
	for ctx.Err() == nil {
		select {
		case frame := <-l.pulled:
			_, _ = pieces.Write(frame)
		case <-ctx.Done():
		}
	}
	for range len(l.pulled) {
		_, _ = pieces.Write(<-l.pulled)
	}
}

// GatherLent serves originapi.PathGather.
func (u *Uploads) GatherLent(r *http.Request, lent []piece.Name) (none struct{}, _ error) {
	lease, err := u.leases.of(r)
	if err != nil {
		return none, err
	}
	if l := lease.lender.Load(); l != nil {
		l.stopKeeping()
		select {
		case <-l.kept:
		case <-r.Context().Done():
		}
	}
	for _, peer := range u.config.Others {
		_ = peer.CopyPieces(r.Context(), u.config.Store, lent) // the publisher sends what is still lacking
	}
	return none, nil
}

// next takes the most urgent pull, if there is one or wait is set.
func (l *lender) next(wait bool) (p pull, ok bool) {
	for _, pulls := range []chan pull{l.demand, l.prefetch} {
		select {
		case p = <-pulls:
			return p, true
		default:
		}
	}
	if wait {
		select {
		case p, ok = <-l.demand:
		case p, ok = <-l.prefetch:
		case <-l.gone:
		}
	}
	return p, ok
}

func (l *lender) pull(ctx context.Context, name piece.Name, urgency piece.Urgency) []byte {
	p, queue := pull{name, make(chan []byte, 1)}, l.prefetch
	var promoted chan struct{}
	var overdue <-chan time.Time
	if urgency == piece.Demand {
		queue = l.demand
	} else {
		promoted, overdue = make(chan struct{}), time.After(promoteAfter)
		l.promotions.Store(name, promoted)
		defer l.promotions.CompareAndDelete(name, promoted)
	}
	for {
		select {
		case queue <- p:
			queue, promoted, overdue = nil, nil, nil
		case <-overdue:
			queue = l.demand
		case <-promoted:
			queue, promoted = l.demand, nil
		case stored := <-p.answer:
			return stored
		case <-l.gone:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// Pull returns a verified piece from any early publisher, or nil. It asks all at once, so one that hangs delays only its own image.
// Placement waits for the upload.
func (u *Uploads) Pull(ctx context.Context, name piece.Name, urgency piece.Urgency) []byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, asked := make(chan []byte, MaxLeases), 0
	for _, held := range u.leases.open.Range {
		if l := held.(*publish).lender.Load(); l != nil && l.mayHear(name) && urgency != piece.Idle && asked < cap(answers) {
			asked++
			go func() { answers <- l.pull(ctx, name, urgency) }()
		}
	}
	for range asked {
		if stored := <-answers; stored != nil {
			return stored
		}
	}
	return nil
}

// PromotePulls moves a piece's pulls that have yet to be sent ahead of all prefetch.
func (u *Uploads) PromotePulls(name piece.Name) {
	for _, held := range u.leases.open.Range {
		if l := held.(*publish).lender.Load(); l != nil {
			if promoted, waits := l.promotions.LoadAndDelete(name); waits {
				close(promoted.(chan struct{}))
			}
		}
	}
}
