package originclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// An Upload makes one upload's requests to one origin, under one lease.
type Upload struct {
	client         *Client
	origin, upload string
}

// Upload returns the upload with a random ID. Its lease must be taken before any other use.
func (c *Client) Upload(origin, upload string) Upload { return Upload{c, origin, upload} }

// On returns the same lease on another client's connections.
func (u Upload) On(c *Client) Upload { return c.Upload(u.origin, u.upload) }

func (u Upload) path(base string) string {
	return base + "?" + url.Values{originapi.LeaseParameter: {u.upload + "@" + u.origin}}.Encode()
}

// InLeaseOrder lists the origins in the order in which every publisher takes its leases, however it spells their addresses.
// Publishers then cannot wait for each other.
func (q Quorum) InLeaseOrder() []string {
	return slices.SortedFunc(slices.Values(q.origins), func(a, b string) int { return strings.Compare(q.who[a].Run, q.who[b].Run) })
}

// Take waits for any gc to end. The lease lasts until it is closed, or ctx ends.
func (u Upload) Take(ctx context.Context) (io.Closer, error) {
	return u.client.post(ctx, u.origin, u.path(originapi.PathLease), nil)
}

// TakeForCommit is Take for an upload that gives way to releases.
func (u Upload) TakeForCommit(ctx context.Context) (io.Closer, error) {
	return u.client.post(ctx, u.origin, u.path(originapi.PathLease)+"&"+originapi.CommitParameter, nil)
}

// Find says what the origin has of each content. Unless unread is set, the origin reads each piece that it counts as held.
func (u Upload) Find(ctx context.Context, contents originapi.Contents, unread bool) ([]store.Found, error) {
	if unread {
		return askAbout[originapi.Finds](ctx, u, originapi.PathFindUnread, contents)
	}
	return askAbout[originapi.Finds](ctx, u, originapi.PathFind, contents)
}

// Offer says whether the origin lacks a sound copy of each piece.
func (u Upload) Offer(ctx context.Context, names []piece.Name) ([]bool, error) {
	return askAbout[[]bool](ctx, u, originapi.PathOffer, names)
}

// Plans says which blocks of some pieces the origin has. One of an older release refuses the request.
func (u Upload) Plans(ctx context.Context, blocks originapi.Blocks) (originapi.Plans, error) {
	return call[originapi.Plans](ctx, u.client, u.origin, u.path(originapi.PathPlans), blocks)
}

// KeepDonors has the origin spare some pieces from gc, and says whether it lacks each. That is no word on what its device holds.
func (u Upload) KeepDonors(ctx context.Context, names []piece.Name) ([]bool, error) {
	return askAbout[[]bool](ctx, u, originapi.PathDonors, names)
}

// askAbout expects an answer for each of some pieces.
// The lists are long, and encoding/json would take a twentieth of a next release's time over them.
func askAbout[Answers ~[]A, Questions ~[]Q, A, Q any](ctx context.Context, u Upload, path string, questions Questions) (answers Answers, _ error) {
	request, err := json.Marshal(questions)
	if err != nil {
		return nil, err
	}
	reply, err := u.client.post(ctx, u.origin, u.path(path), bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	if err := json.UnmarshalRead(io.LimitReader(reply, originapi.MaxReply), &answers); err != nil {
		return nil, u.client.unreachable(u.origin, err)
	} else if len(answers) != len(questions) {
		return nil, fmt.Errorf("origin %s answered for %d pieces of %d", u.origin, len(answers), len(questions))
	}
	return answers, nil
}

// ReadAhead returns once the origin has read what it has of an image. dealt says that ReadyDealt will follow.
func (u Upload) ReadAhead(ctx context.Context, digest piece.Name, dealt bool) error {
	path := u.path(originapi.PathReadAhead)
	if dealt {
		path += "&" + originapi.DealtParameter
	}
	_, err := call[struct{}](ctx, u.client, u.origin, path, digest)
	return err
}

// ReadyDealt is Ready for originapi.Sound, except that each reused piece need only have been read by some origin of the upload.
func (u Upload) ReadyDealt(ctx context.Context, r store.Record) error {
	return u.tell(ctx, originapi.PathReady, originapi.Ready{Record: r, Extent: originapi.Sound, Dealt: true})
}

// Ready fails with store.ErrIncomplete if the origin lacks some of an image, and no other origin can supply it.
func (u Upload) Ready(ctx context.Context, r store.Record, extent originapi.Extent) error {
	return u.tell(ctx, originapi.PathReady, originapi.Ready{Record: r, Extent: extent})
}

func (u Upload) tell(ctx context.Context, path string, request any) error {
	_, err := call[struct{}](ctx, u.client, u.origin, u.path(path), request)
	return err
}

// Meet finds the origins that take an upload: all or, if least is not 0, those that answer if they are that many.
// It fails unless the farm can make a change now.
func (c *Client) Meet(ctx context.Context, least int) (q Quorum, m Meeting, err error) {
	q, err = c.convene(ctx, least, originapi.Purpose{})
	if err == nil {
		q.optional = q.optional && least < len(c.origins) // an upload that can spare no origin waits for a slow disk
		m, err = q.meet(ctx, originapi.Occasion{Preliminary: true})
	}
	return q, m, err
}

// LookUp asks an origin what a name or a tag means. It says ErrNotFound only of a word that can be bound.
func (c *Client) LookUp(ctx context.Context, origin, word string) (store.Record, error) {
	return ask[store.Record](ctx, c, origin, originapi.PathLookUp, word)
}

// Piece reads one from the first origin that has a sound copy. It says store.ErrNotFound only if every origin has answered.
func (c *Client) Piece(ctx context.Context, name piece.Name) ([]byte, error) {
	buf := piece.NewBuffer(piece.MaxStored)
	defer piece.Recycle(buf)
	var failures error
	for _, origin := range c.origins {
		body, err := c.postJSON(ctx, origin, originapi.PathPieces, []piece.Name{name})
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		_, stored, err := originapi.ReadPiece(body, (*[piece.MaxStored]byte)(buf))
		body.Close()
		if err == nil && piece.Sum(stored) == name {
			return bytes.Clone(stored), nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			failures = errors.Join(failures, c.unreachable(origin, err))
		}
	}
	return nil, cmp.Or(failures, fmt.Errorf("piece %s: %w", name, store.ErrNotFound))
}

// Bind puts an upload's binding in the log. It fails with ErrUnknown if it may have done so.
func (q Quorum) Bind(ctx context.Context, upload string, binding catalog.Binding) (catalog.Outcome, error) {
	q.least = max(q.least, 1) // each origin has done its part, so one that is lost now does not matter
	return q.change(ctx, catalog.Command{Bind: &binding}, func(origin string) string { return q.Upload(origin, upload).path(originapi.PathChange) })
}

// Shelve has the origin record that it holds a bound image, and tell the hosts of it.
func (u Upload) Shelve(ctx context.Context, r store.Record) error {
	ctx, stop := linger(ctx) // an interrupted publish that succeeds must leave an image that can be tagged
	defer stop()
	return u.tell(ctx, originapi.PathShelve, catalog.Ref{Name: r.Name, Digest: r.Digest.String()})
}
