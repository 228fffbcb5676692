package originclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
)

// A Stream carries pieces to one origin. That origin decodes them, so the sender need only compare tallies.
// A write fails only if the request has, and then Wait has the reason.
type Stream struct {
	*io.PipeWriter
	tally atomic.Uint64 // of the pieces sent

	ended chan struct{} // closed once the rest is set
	heard uint64        // the origin's tally
	err   error
}

// OpenStream starts a request to PathUpload or PathRelay that lasts until the stream is closed or ctx ends. If it fails, it calls fail.
func (c *Client) OpenStream(ctx context.Context, origin, path string, showing originapi.Showing, fail func(error)) *Stream {
	body, pipe := io.Pipe()
	s := &Stream{PipeWriter: pipe, ended: make(chan struct{})}
	context.AfterFunc(ctx, func() { body.Close() })
	go func() {
		defer close(s.ended)
		s.heard, s.err = c.postPieces(ctx, origin, showing.Path(path), body)
		if s.err != nil {
			fail(s.err)
		}
	}()
	return s
}

func (c *Client) postPieces(ctx context.Context, origin, path string, body io.Reader) (tally uint64, _ error) {
	reply, err := c.post(ctx, origin, path, body)
	if err != nil {
		return 0, err
	}
	defer reply.Close()
	if err := json.UnmarshalRead(reply, &tally); err != nil {
		return 0, c.unreachable(origin, err)
	}
	return tally, nil
}

// Count must be called for each piece that is written.
func (s *Stream) Count(name piece.Name, content store.Content) { s.tally.Add(content.Tally(name)) }

// Wait returns nil once the origin holds, durably, the very contents that were sent.
func (s *Stream) Wait() error {
	<-s.ended
	if s.err == nil && s.heard != s.tally.Load() {
		return store.ErrMiscoded
	}
	return s.err
}

// RelayPieces passes a stream of pieces on to each peer's only origin, while keep stores it here.
// It succeeds only if all hold the pieces durably, and each has checked them for itself.
func RelayPieces(ctx context.Context, peers []*Client, showing originapi.Showing, pieces io.Reader,
	keep func(io.Reader) (tally uint64, err error)) (uint64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	streams := make([]*Stream, len(peers))
	for i, peer := range peers {
		streams[i] = peer.OpenStream(ctx, peer.origins[0], originapi.PathUpload, showing, cancel)
		pieces = io.TeeReader(pieces, streams[i])
	}
	tally, err := keep(pieces)
	if err != nil && !errors.Is(err, io.ErrClosedPipe) { // which is a peer's failure
		cancel(err)
	}
	for _, s := range streams {
		s.tally.Store(tally)
		if err == nil {
			s.Close()
		}
	}
	for _, s := range streams { // one that fails ends the others
		if err := s.Wait(); err != nil {
			cancel(err)
		}
	}
	return tally, cmp.Or(context.Cause(ctx), err)
}
