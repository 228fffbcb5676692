package farm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

const (
	// Pieces are offered to the origins in batches of this size, offers of them at once.
	batchBytes  = 8 << 20
	batchPieces = 8192
	offers      = 4
)

// A transfer sends some origins the pieces that they lack, while an image is being cut.
type transfer struct {
	client  *Client
	origins []string
	ctx     context.Context // its cause is the first failure
	fail    context.CancelCauseFunc
	leases  []io.Closer
	streams []*io.PipeWriter // one for each origin
	replies sync.WaitGroup   // to the streams
	sending sync.WaitGroup   // batches
	free    chan *batch
	sent    atomic.Int64

	mu      sync.Mutex
	seen    map[[16]byte]bool
	filling *batch
}

type batch struct {
	names  []piece.Name
	frames [][]byte // parallels names; each is a part of data
	data   []byte
}

// startTransfer starts a transfer, after waiting for any gc to end. Until it is closed, no gc starts.
func (c *Client) startTransfer(ctx context.Context, origins []string) (*transfer, error) {
	u := &transfer{client: c, origins: origins, seen: map[[16]byte]bool{}, filling: &batch{}, free: make(chan *batch, offers+1)}
	for range offers {
		u.free <- &batch{}
	}
	u.ctx, u.fail = context.WithCancelCause(ctx)
	// All publishers take the leases in one order, so they cannot wait for each other.
	for _, origin := range origins {
		lease, err := c.post(u.ctx, origin, PathLease, nil)
		if err != nil {
			u.Close()
			return nil, err
		}
		body, stream := io.Pipe()
		context.AfterFunc(u.ctx, func() { body.Close() })
		u.leases, u.streams = append(u.leases, lease), append(u.streams, stream)
		u.replies.Go(func() {
			if reply, err := c.post(u.ctx, origin, PathUpload, body); err != nil {
				u.fail(err)
			} else {
				reply.Close()
			}
		})
	}
	return u, nil
}

// Find returns the pieces that every origin has just read and found to hold these contents.
func (u *transfer) Find(plains ...[]byte) []piece.Ref {
	agreed, contents := make([]piece.Ref, len(plains)), make([]store.Content, len(plains))
	if len(plains) == 0 {
		return agreed
	}
	for i, plain := range plains {
		contents[i] = store.Describe(plain)
	}
	replies, err := each[[]piece.Ref](u.ctx, u.client, PathFind, contents)
	for origin, refs := range replies {
		if len(refs) != len(plains) {
			err = fmt.Errorf("origin %s answered for %d pieces of %d", origin, len(refs), len(plains))
		}
	}
	if err != nil {
		u.fail(err) // which the next Add reports
		return agreed
	}
	copy(agreed, replies[u.origins[0]])
	for _, refs := range replies {
		for i, ref := range refs {
			if ref != agreed[i] {
				agreed[i] = piece.Ref{}
			}
		}
	}
	return agreed
}

// Add queues a piece for the origins that lack it. It blocks while they are behind.
func (u *transfer) Add(name piece.Name, stored, _ []byte) error {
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
		b.names, b.frames = append(b.names, name), append(b.frames, b.data[start:])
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
		u.free <- &batch{b.names[:0], b.frames[:0], b.data[:0]}
	})
	u.filling = <-u.free
}

func (u *transfer) send(origin string, stream io.Writer, b *batch) {
	lacks, err := call[[]bool](u.ctx, u.client, origin, PathOffer, b.names)
	if err == nil && len(lacks) != len(b.names) {
		err = fmt.Errorf("origin %s answered for %d pieces of %d", origin, len(lacks), len(b.names))
	}
	if err != nil {
		u.fail(err)
		return
	}
	for i, frame := range b.frames {
		if !lacks[i] {
			continue
		}
		// Each frame is one write, which a pipe never interleaves with another.
		if _, err := stream.Write(frame); err != nil {
			return // the stream's reply has the reason
		}
		u.sent.Add(int64(len(frame) - pieceHeader))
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
	for _, stream := range u.streams {
		stream.Close()
	}
	u.replies.Wait()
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
