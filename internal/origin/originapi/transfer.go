package originapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

const (
	// Pieces are offered to the origins in batches of this size, offers of them at once.
	batchBytes  = 2 << 20
	batchPieces = 8192
	offers      = 8
)

// A transfer sends some origins the pieces that they lack, while an image is being cut.
type transfer struct {
	dropouts
	client  *Client
	origins []string
	ctx     context.Context // its cause is the first failure
	fail    context.CancelCauseFunc
	leases  []io.Closer
	id      string         // begins the leases' IDs
	streams []*stream      // one for each origin, and then the relays
	relays  chan *stream   // those not being written to; nil if the origins pass nothing on
	sending sync.WaitGroup // batches
	free    chan *batch
	sent    atomic.Int64

	mu      sync.Mutex
	seen    map[[16]byte]bool
	filling *batch
}

type batch struct {
	contents []store.Content // parallels names
	names    []piece.Name
	frames   [][]byte // parallels names; each is a part of data
	data     []byte
}

// startTransfer starts a transfer, after waiting for any gc to end. Until it is closed, gc spares its pieces.
// With relay, a piece that all origins lack goes to one, which passes it on. See journal/skimming.md.
func (q quorum) startTransfer(ctx context.Context, audience Audience, relay bool) (*transfer, error) {
	c := q.Client
	u := &transfer{dropouts: dropouts{quorum: q, dropped: map[string]bool{}, ends: map[string]context.CancelFunc{}},
		client: c, origins: c.origins, seen: map[[16]byte]bool{}, filling: &batch{}, free: make(chan *batch, offers+1)}
	for range offers {
		u.free <- &batch{}
	}
	u.ctx, u.fail = context.WithCancelCause(ctx)
	u.id = rand.Text()
	showing := Showing{audience, rand.Text()}
	// All publishers take the leases in one order, so they cannot wait for each other.
	for _, origin := range u.origins {
		ctx := u.dealWith(u.ctx, origin)
		if lease, err := c.post(ctx, origin, u.leased(origin, PathLease), nil); err == nil {
			u.leases = append(u.leases, lease)
		} else if !u.drop(origin, err) {
			u.Close()
			return nil, err
		}
		u.streams = append(u.streams, c.openStream(ctx, origin, showing.path(PathUpload), func(err error) { u.lose(origin, err) }))
	}
	if relay {
		u.relays = make(chan *stream, len(u.origins))
		for _, origin := range u.origins {
			s := c.openStream(u.ctx, origin, showing.path(PathRelay), u.fail)
			u.streams = append(u.streams, s)
			u.relays <- s
		}
	}
	return u, nil
}

// leased makes a path name the transfer's lease. An origin with two addresses gives two.
func (u *transfer) leased(origin, path string) string {
	return path + "?" + url.Values{leaseParameter: {u.id + "@" + origin}}.Encode()
}

const leaseParameter = "lease"

// LeaseOf returns the ID of the lease that a request belongs to.
func LeaseOf(r *http.Request) string { return r.URL.Query().Get(leaseParameter) }

// lose fails the transfer, unless it can do without an origin that has failed.
func (u *transfer) lose(origin string, why error) {
	if u.ctx.Err() != nil || !u.drop(origin, why) {
		u.fail(why)
	}
}

// Get reads a piece from the first origin that has a sound copy.
func (u *transfer) Get(ctx context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	for _, origin := range u.remaining().origins {
		body, err := u.client.postJSON(ctx, origin, PathPieces, []piece.Name{ref.Name})
		if errors.Is(err, ErrRefused) { // a contributor may not read
			return nil, errors.Join(store.ErrNotFound, fs.ErrPermission)
		} else if err != nil {
			return nil, err
		}
		_, stored, err := readPiece(body, new([piece.MaxStored]byte))
		body.Close()
		if err == nil && piece.Sum(stored) == ref.Name {
			return stored, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, u.client.unreachable(origin, err)
		}
	}
	return nil, fmt.Errorf("piece %s: %w", ref.Name, store.ErrNotFound)
}

// find counts a piece as held if every origin does.
func (u *transfer) find(path string, contents []store.Content) []store.Found {
	agreed := make([]store.Found, len(contents))
	replies, err := callAll[Finds](u, path, Contents(contents))
	if err != nil {
		u.fail(err) // which the next Add reports
		return agreed
	}
	for n, finds := range slices.DeleteFunc(replies, func(finds Finds) bool { return finds == nil }) {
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

// callAll asks every origin about some pieces, and expects an answer for each. One that is dropped has none.
// The lists are long, and encoding/json would take a twentieth of a next release's time over them.
func callAll[Answers ~[]A, Questions ~[]Q, A, Q any](u *transfer, path string, questions Questions) ([]Answers, error) {
	request, err := json.Marshal(questions)
	if err != nil {
		return nil, err
	}
	replies := make([]Answers, len(u.origins))
	var asking errgroup.Group
	remaining := u.remaining()
	for i, origin := range u.origins {
		if !remaining.has(origin) {
			continue
		}
		asking.Go(func() error {
			err := u.ask(origin, path, request, &replies[i])
			if err == nil && len(replies[i]) != len(questions) {
				return fmt.Errorf("origin %s answered for %d pieces of %d", origin, len(replies[i]), len(questions))
			}
			if err != nil && u.ctx.Err() == nil && u.drop(origin, err) {
				replies[i], err = nil, nil
			}
			return err
		})
	}
	return replies, asking.Wait()
}

func (u *transfer) ask(origin, path string, request []byte, answers any) error {
	reply, err := u.client.post(u.ctx, origin, u.leased(origin, path), bytes.NewReader(request))
	if err != nil {
		return err
	}
	defer reply.Close()
	if err := json.UnmarshalRead(io.LimitReader(reply, MaxReply), answers); err != nil {
		return u.client.unreachable(origin, err)
	}
	return nil
}

// Add queues a piece for the origins that lack it. It blocks while they are behind.
func (u *transfer) Add(name piece.Name, stored []byte, content store.Content) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if key := [16]byte(name[:]); !u.seen[key] {
		u.seen[key] = true
		b := u.filling
		if b.data == nil {
			b.data = make([]byte, 0, batchBytes+pieceHeader+piece.MaxStored)
		}
		start := len(b.data)
		b.data = AppendPiece(b.data, name, stored)
		b.names, b.contents, b.frames = append(b.names, name), append(b.contents, content), append(b.frames, b.data[start:])
		if len(b.data) >= batchBytes || len(b.names) == batchPieces {
			u.flush()
		}
	}
	return context.Cause(u.ctx)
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
	lacks, err := callAll[[]bool](u, PathOffer, b.names)
	if err != nil {
		return err
	}
	allLack := make([]bool, len(b.names))
	for i := range allLack {
		allLack[i] = !slices.ContainsFunc(lacks, func(lacks []bool) bool { return lacks != nil && !lacks[i] })
		if !allLack[i] && !b.contents[i].IsIn(b.frames[i][pieceHeader:]) { // some origin will not see this one
			return store.ErrMiscoded
		}
	}
	relayed := func(i int) bool { return u.relays != nil && allLack[i] }
	var writing sync.WaitGroup
	defer writing.Wait()
	for o := range u.origins {
		writing.Go(func() {
			u.write(u.streams[o], b, func(i int) bool { return lacks[o] != nil && lacks[o][i] && !relayed(i) })
		})
	}
	if u.relays != nil {
		s := <-u.relays // whichever is free, so that a faster link takes more
		u.write(s, b, relayed)
		u.relays <- s
	}
	return nil
}

// write sends the chosen pieces of a batch.
func (u *transfer) write(to *stream, b *batch, chosen func(int) bool) {
	for first, end := 0, 0; first < len(b.names); first = end + 1 {
		size := 0
		for end = first; end < len(b.names) && chosen(end); end++ {
			size += len(b.frames[end])
			to.tally.Add(b.contents[end].Tally(b.names[end]))
		}
		if size == 0 {
			continue
		}
		// A run of frames is one write, which a pipe never interleaves with another.
		if _, err := to.Write(b.frames[first][:size]); err != nil {
			return // the stream's reply has the reason
		}
		u.sent.Add(int64(size - (end-first)*pieceHeader))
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
	for _, s := range u.streams {
		s.Close()
	}
	for i, s := range u.streams {
		if err := s.wait(); err != nil {
			u.lose(u.origins[i%len(u.origins)], err) // unless something else failed first
		}
	}
	return context.Cause(u.ctx)
}

// Close ends the upload, finished or not.
func (u *transfer) Close() {
	u.fail(errors.New("the upload is closed"))
	u.sending.Wait()
	for _, s := range u.streams {
		<-s.ended
	}
	for _, lease := range u.leases {
		lease.Close()
	}
}
