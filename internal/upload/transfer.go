package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
)

const (
	// Pieces are offered to the origins in batches of this size, offers of them at once.
	batchBytes  = 2 << 20
	batchPieces = 8192
	offers      = 8
	// A transfer that yields has one batch of this size under way. The next one's offer travels behind it, so no queue builds up.
	yieldingBytes = 128 << 10
)

// A transfer sends some origins the pieces that they lack, while an image is being cut.
type transfer struct {
	dropouts
	bulk       *originclient.Client // for the pieces and their offers, so that no other request waits behind what those have buffered
	origins    []string
	ctx        context.Context // its cause is the first failure
	fail       context.CancelCauseFunc
	closers    []io.Closer    // the leases, and any spool
	background sync.WaitGroup // ends with ctx
	seen       seen
	id         string                    // begins the leases' IDs
	streams    []*originclient.Stream    // one for each origin, and then the relays
	relays     chan *originclient.Stream // those not being written to; nil if the origins pass nothing on
	route      *route                    // says when to use them
	recipes    *recipes                  // nil unless pieces may go as recipes
	writing    chan struct{}             // the batches that are being written. They are few, so that a change of route soon shows
	queued     atomic.Int64              // the bytes of those, and of those that wait to be
	sending    sync.WaitGroup            // batches
	free       chan *batch
	sent       atomic.Int64

	mu         sync.Mutex
	filling    *batch
	batchBytes int
}

type batch struct {
	contents []store.Content // parallels names
	names    []piece.Name
	frames   [][]byte // parallels names; each is a part of data
	data     []byte
}

func (b *batch) add(name piece.Name, stored []byte, content store.Content) {
	start := len(b.data)
	b.data = originapi.AppendPiece(b.data, name, stored)
	b.names, b.contents, b.frames = append(b.names, name), append(b.contents, content), append(b.frames, b.data[start:])
}

// startTransfer starts a transfer, after waiting for any gc to end. Until it is closed, gc spares its pieces.
// With relay, a piece that all origins lack may go to one, which passes it on.
func startTransfer(ctx context.Context, q originclient.Quorum, options Options, relay bool) (*transfer, error) {
	u := &transfer{dropouts: dropouts{quorum: q, least: options.Least, dropped: map[string]bool{}, ends: map[string][]context.CancelFunc{}},
		origins: q.Origins(), route: newRoute(), filling: &batch{}, batchBytes: batchBytes,
		writing: make(chan struct{}, len(q.Origins())+1), free: make(chan *batch, offers+recipeOffers+1)}
	for range offers {
		u.free <- &batch{}
	}
	u.ctx, u.fail = context.WithCancelCause(ctx)
	u.id, u.bulk = rand.Text(), q.Apart(u.ctx)
	showing := originapi.Showing{Audience: options.Audience, Upload: rand.Text()}
	take := originclient.Upload.Take
	if options.Commit {
		take = originclient.Upload.TakeForCommit
	}
	for _, origin := range q.InLeaseOrder() {
		if lease, err := take(u.lease(origin), u.dealWith(u.ctx, origin)); err == nil {
			u.closers = append(u.closers, lease)
		} else if !u.drop(origin, err) {
			u.Close()
			return nil, err
		}
	}
	for _, origin := range u.origins {
		u.streams = append(u.streams, u.bulk.OpenStream(u.dealWith(u.ctx, origin), origin, originapi.PathUpload, showing, func(err error) { u.lose(origin, err) }))
	}
	if relay {
		u.relays = make(chan *originclient.Stream, len(u.origins))
		for _, origin := range u.origins {
			s := u.bulk.OpenStream(u.ctx, origin, originapi.PathRelay, showing, u.fail)
			u.streams = append(u.streams, s)
			u.relays <- s
		}
	}
	return u, nil
}

func (u *transfer) lease(origin string) originclient.Upload { return u.quorum.Upload(origin, u.id) }

// lose fails the transfer, unless it can do without an origin that has failed.
func (u *transfer) lose(origin string, why error) {
	if u.ctx.Err() != nil || !u.drop(origin, why) {
		u.fail(why)
	}
}

// find counts a piece as held if every origin does.
func (u *transfer) find(contents []store.Content, unread bool) []store.Found {
	agreed := make([]store.Found, len(contents))
	replies, err := askAll(u, func(l originclient.Upload) ([]store.Found, error) { return l.Find(u.ctx, contents, unread) })
	if err != nil {
		u.fail(err) // which the next Add reports
		return agreed
	}
	for n, finds := range slices.DeleteFunc(replies, func(finds []store.Found) bool { return finds == nil }) {
		if n == 0 {
			copy(agreed, finds)
		}
		for i, found := range finds {
			if found != agreed[i] {
				agreed[i] = store.Found{Ref: cmp.Or(agreed[i].Ref, found.Ref)}
			}
		}
	}
	return agreed
}

// askAll asks every origin at once. The replies parallel u.origins, and that of one which is dropped is nil.
func askAll[A any](u *transfer, ask func(originclient.Upload) ([]A, error)) ([][]A, error) {
	replies, failures := make([][]A, len(u.origins)), make([]error, len(u.origins))
	var asking sync.WaitGroup
	remaining := u.remaining()
	for i, origin := range u.origins {
		if !remaining.Has(origin) {
			continue
		}
		asking.Go(func() {
			if reply, err := ask(u.lease(origin)); err == nil {
				replies[i] = reply
			} else if u.ctx.Err() == nil && !u.drop(origin, err) {
				failures[i] = err
			}
		})
	}
	asking.Wait()
	return replies, cmp.Or(context.Cause(u.ctx), errors.Join(failures...))
}

// queue takes a piece for the origins that lack it. It blocks while they are behind. With yield, it leaves the links to other traffic.
func (u *transfer) queue(name piece.Name, stored []byte, content store.Content, yield bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	b := u.filling
	if b.data == nil {
		b.data = make([]byte, 0, u.batchBytes+originapi.PieceHeader+piece.MaxStored)
	}
	b.add(name, stored, content)
	if yield && len(b.data) >= yieldingBytes {
		u.sending.Wait()
		u.flush()
	} else if len(b.data) >= u.batchBytes || len(b.names) == batchPieces {
		u.flush()
	}
}

// flush sends the batch being filled, and waits for an empty one. The caller holds mu.
func (u *transfer) flush() {
	b := u.filling
	u.sending.Go(func() {
		if err := u.send(b); err != nil {
			u.fail(err)
		}
		u.free <- &batch{b.contents[:0], b.names[:0], b.frames[:0], b.data[:0]}
	})
	u.filling = <-u.free
}

// send offers a batch to every origin, and sends what they lack.
func (u *transfer) send(b *batch) error {
	lacks, err := askAll(u, func(l originclient.Upload) ([]bool, error) { return l.On(u.bulk).Offer(u.ctx, b.names) })
	if err != nil {
		return err
	}
	allLack := make([]bool, len(b.names))
	for i := range allLack {
		allLack[i] = !slices.ContainsFunc(lacks, func(lacks []bool) bool { return lacks != nil && !lacks[i] })
		if !allLack[i] && !b.contents[i].IsIn(b.frames[i][originapi.PieceHeader:]) { // some origin will not see this one
			return store.ErrMiscoded
		}
	}
	b, newBytes := u.shorten(b, allLack), 0
	for i, frame := range b.frames {
		if allLack[i] {
			newBytes += len(frame)
		}
	}
	defer u.recipes.watch(u.queued.Add(int64(newBytes)))()
	defer u.queued.Add(-int64(newBytes))
	u.writing <- struct{}{}
	defer func() { <-u.writing }()
	relay := u.relays != nil && u.route.relays()
	relayed := func(i int) bool { return relay && allLack[i] }
	defer u.route.passed(relay, newBytes)
	var writing sync.WaitGroup
	defer writing.Wait()
	for o := range u.origins {
		writing.Go(func() {
			u.write(u.streams[o], b, func(i int) bool { return lacks[o] != nil && lacks[o][i] && !relayed(i) })
		})
	}
	if relay {
		s := <-u.relays // whichever is free, so that a faster link takes more
		u.write(s, b, relayed)
		u.relays <- s
	}
	return nil
}

// write sends the chosen pieces of a batch.
func (u *transfer) write(to *originclient.Stream, b *batch, chosen func(int) bool) {
	for first, end := 0, 0; first < len(b.names); first = end + 1 {
		size := 0
		for end = first; end < len(b.names) && chosen(end); end++ {
			size += len(b.frames[end])
			to.Count(b.names[end], b.contents[end])
		}
		if size == 0 {
			continue
		}
		// A run of frames is one write, which a pipe never interleaves with another.
		if _, err := to.Write(b.frames[first][:size]); err != nil {
			return // the stream's reply has the reason
		}
		u.sent.Add(int64(size - (end-first)*originapi.PieceHeader))
	}
}

// Sent is the stored bytes that have left for the origins, all counted together.
func (u *transfer) Sent() int64 { return u.sent.Load() }

// complete returns once the origins hold every piece durably.
func (u *transfer) complete() error {
	u.mu.Lock()
	u.flush()
	u.mu.Unlock()
	u.sending.Wait()
	return u.finishStreams(u.streams)
}

// finishStreams takes streams to the origins in turn, and returns once what they carried is durable.
func (u *transfer) finishStreams(streams []*originclient.Stream) error {
	for _, s := range streams {
		s.Close()
	}
	for i, s := range streams {
		if err := s.Wait(); err != nil {
			u.lose(u.origins[i%len(u.origins)], err) // unless something else failed first
		}
	}
	return context.Cause(u.ctx)
}

// Close ends the upload, finished or not.
func (u *transfer) Close() {
	u.fail(errors.New("the upload is closed"))
	u.background.Wait()
	u.sending.Wait()
	for _, s := range u.streams {
		_ = s.Wait() // only a finished upload needs them to succeed
	}
	for _, closer := range u.closers {
		closer.Close()
	}
}
