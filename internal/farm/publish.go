package farm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/piece"
	"swarmboot/internal/retry"
	"swarmboot/internal/store"
)

const (
	// Pieces are offered to the origins in batches of this size, offers of them at once.
	batchBytes  = 8 << 20
	batchPieces = 8192
	offers      = 4
	// bindTries covers lost races with other publishers.
	bindTries = 8
)

// Upload sends an image to every origin while it is being cut into pieces. It is a publish.Destination.
// After any failure a new Upload goes on from the pieces that each origin has kept.
type Upload struct {
	client  *Client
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

// Upload starts an upload, after waiting for any gc to end. Until it is closed, no gc starts.
func (c *Client) Upload(ctx context.Context) (*Upload, error) {
	u := &Upload{client: c, seen: map[[16]byte]bool{}, filling: &batch{}, free: make(chan *batch, offers+1)}
	for range offers {
		u.free <- &batch{}
	}
	u.ctx, u.fail = context.WithCancelCause(ctx)
	// All publishers take the leases in one order, so they cannot wait for each other.
	for _, origin := range c.origins {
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

// Image looks up a name on every origin.
func (u *Upload) Image(ctx context.Context, name string) (store.Record, error) {
	notes, err := u.client.Notes(ctx, Introduction{})
	if err != nil {
		return store.Record{}, err
	}
	if isRemoved(notes, name) {
		return store.Record{}, fmt.Errorf("image %s was %w", name, ErrRemoved)
	}
	for _, listing := range List(notes) {
		if listing.Name == name {
			return listing.Record, nil
		}
	}
	return store.Record{}, fmt.Errorf("image %s: %w", name, ErrNotFound)
}

// Find returns the pieces that every origin has just read and found to hold these contents.
func (u *Upload) Find(plains ...[]byte) []piece.Ref {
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
	copy(agreed, replies[u.client.origins[0]])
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
func (u *Upload) Add(name piece.Name, stored, _ []byte) error {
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
func (u *Upload) flush() {
	b := u.filling
	u.sending.Go(func() {
		var origins sync.WaitGroup
		for i, origin := range u.client.origins {
			origins.Go(func() { u.send(origin, u.streams[i], b) })
		}
		origins.Wait()
		u.free <- &batch{b.names[:0], b.frames[:0], b.data[:0]}
	})
	u.filling = <-u.free
}

func (u *Upload) send(origin string, stream io.Writer, b *batch) {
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
func (u *Upload) Sent() int64 { return u.sent.Load() }

// Finish returns once every origin holds the image durably, under its name. No origin binds the
// name until all have the pieces. The origins set the time, and the parent if r has none.
func (u *Upload) Finish(ctx context.Context, r store.Record) (bound store.Record, err error) {
	u.mu.Lock()
	u.flush()
	u.mu.Unlock()
	u.sending.Wait()
	for _, stream := range u.streams {
		stream.Close()
	}
	u.replies.Wait()
	if err := context.Cause(u.ctx); err != nil {
		return bound, err
	}
	for try := 1; ; try++ {
		if bound, err = u.bind(ctx, r); !retry.Worthwhile(err) || try == bindTries {
			return bound, err
		}
		if !retry.Sleep(ctx, rand.N(10*time.Millisecond<<try)) {
			return bound, ctx.Err()
		}
	}
}

// bind goes to one origin at a time, because each backs off if it sees another's claim on the name.
func (u *Upload) bind(ctx context.Context, r store.Record) (bound store.Record, err error) {
	for _, origin := range u.client.origins {
		if bound, err = call[store.Record](ctx, u.client, origin, PathBind, r); err != nil {
			break
		}
	}
	return bound, err
}

// Close ends the upload, finished or not.
func (u *Upload) Close() {
	u.fail(errors.New("the upload is closed"))
	u.sending.Wait()
	u.replies.Wait()
	for _, lease := range u.leases {
		lease.Close()
	}
}
