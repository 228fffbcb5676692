package originapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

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
	client  *Client
	origins []string
	ctx     context.Context // its cause is the first failure
	fail    context.CancelCauseFunc
	leases  []io.Closer
	streams []*stream      // one for each origin
	replies sync.WaitGroup // to the streams
	sending sync.WaitGroup // batches
	free    chan *batch
	sent    atomic.Int64

	mu      sync.Mutex
	seen    map[[16]byte]bool
	filling *batch
}

// A stream carries pieces to one origin. That origin decodes them, so the publisher need only compare tallies.
type stream struct {
	*io.PipeWriter
	tally atomic.Uint64 // of the pieces sent
	heard uint64        // the origin's tally, once it has replied
}

type batch struct {
	contents []store.Content // parallels names
	names    []piece.Name
	frames   [][]byte // parallels names; each is a part of data
	data     []byte
}

// startTransfer starts a transfer, after waiting for any gc to end. Until it is closed, no gc starts.
func (c *Client) startTransfer(ctx context.Context, origins []string, audience Audience) (*transfer, error) {
	u := &transfer{client: c, origins: origins, seen: map[[16]byte]bool{}, filling: &batch{}, free: make(chan *batch, offers+1)}
	for range offers {
		u.free <- &batch{}
	}
	u.ctx, u.fail = context.WithCancelCause(ctx)
	path := audience.uploadPath()
	// All publishers take the leases in one order, so they cannot wait for each other.
	for _, origin := range origins {
		lease, err := c.post(u.ctx, origin, PathLease, nil)
		if err != nil {
			u.Close()
			return nil, err
		}
		body, pipe := io.Pipe()
		s := &stream{PipeWriter: pipe}
		context.AfterFunc(u.ctx, func() { body.Close() })
		u.leases, u.streams = append(u.leases, lease), append(u.streams, s)
		u.replies.Go(func() {
			if reply, err := c.post(u.ctx, origin, path, body); err != nil {
				u.fail(err)
			} else {
				defer reply.Close()
				if err := json.NewDecoder(reply).Decode(&s.heard); err != nil {
					u.fail(c.unreachable(origin, err))
				}
			}
		})
	}
	return u, nil
}

// Get reads a piece from the first origin that has a sound copy.
func (u *transfer) Get(ctx context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	for _, origin := range u.origins {
		body, err := u.client.postJSON(ctx, origin, PathPieces, []piece.Name{ref.Name})
		if errors.Is(err, ErrRefused) { // a contributor may not read
			break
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

// find counts a piece as held if every origin has it sound, and with the content.
func (u *transfer) find(path string, contents []store.Content) []store.Found {
	agreed := make([]store.Found, len(contents))
	replies := make([]Finds, len(u.origins))
	var asking errgroup.Group
	for i, origin := range u.origins {
		asking.Go(func() (err error) {
			replies[i], err = callForEach[Finds](u, origin, path, Contents(contents))
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		u.fail(err) // which the next Add reports
		return agreed
	}
	copy(agreed, replies[0])
	for _, finds := range replies[1:] {
		for i, found := range finds {
			if found != agreed[i] {
				agreed[i] = store.Found{Ref: cmp.Or(agreed[i].Ref, found.Ref)}
			}
		}
	}
	return agreed
}

// callForEach asks an origin about some pieces, and expects one answer for each.
func callForEach[Answers ~[]A, Questions ~[]Q, A, Q any](u *transfer, origin, path string, questions Questions) (Answers, error) {
	answers, err := call[Answers](u.ctx, u.client, origin, path, questions)
	if err == nil && len(answers) != len(questions) {
		err = fmt.Errorf("origin %s answered for %d pieces of %d", origin, len(answers), len(questions))
	}
	return answers, err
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
		var origins sync.WaitGroup
		for i, origin := range u.origins {
			origins.Go(func() { u.send(origin, u.streams[i], b) })
		}
		origins.Wait()
		u.free <- &batch{b.contents[:0], b.names[:0], b.frames[:0], b.data[:0]}
	})
	u.filling = <-u.free
}

func (u *transfer) send(origin string, to *stream, b *batch) {
	lacks, err := callForEach[[]bool](u, origin, PathOffer, b.names)
	if err != nil {
		u.fail(err)
		return
	}
	for first, end := 0, 0; first < len(lacks); first = end + 1 {
		size := 0
		for end = first; end < len(lacks) && lacks[end]; end++ {
			size += len(b.frames[end])
			to.tally.Add(b.contents[end].Tally(b.names[end]))
		}
		if end < len(lacks) && !b.contents[end].IsIn(b.frames[end][pieceHeader:]) { // the origin will not see this one
			u.fail(store.ErrMiscoded)
			return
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

// Sent is the stored bytes that have gone to the origins, all counted together.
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
	u.replies.Wait()
	for _, s := range u.streams {
		if s.heard != s.tally.Load() {
			u.fail(store.ErrMiscoded) // unless something else failed first
		}
	}
	return context.Cause(u.ctx)
}

// Close ends the upload, finished or not.
func (u *transfer) Close() {
	u.fail(errors.New("the upload is closed"))
	u.sending.Wait()
	u.replies.Wait()
	for _, lease := range u.leases {
		lease.Close()
	}
}
