package originapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// The paths of an upload, in the order of their use. Package upload drives them.
const (
	PathLease      = "/lease"       // a reply that stays open, and meanwhile keeps gc from the pieces of the requests that name it
	PathFind       = "/find"        // Contents -> Finds
	PathFindUnread = "/find-unread" // the same, as store.Lease.FindUnread answers it
	PathReadAhead  = "/read-ahead"  // a digest: the origin reads that image, which PathReady then need not
	PathOffer      = "/offer"       // []piece.Name -> []bool: whether the origin lacks each
	PathUpload     = "/upload"      // pieces, see AppendPiece -> their tally, see StorePieces
	PathRelay      = "/relay"       // the same, for this origin and every other
	PathReady      = "/ready"       // Ready: fails with store.ErrIncomplete unless it is true; the lease may then bind the image
	PathShelve     = "/shelve"      // a bound image's catalog.Ref: the origin records that it holds the image
)

// Extent is how much of an image an origin has.
type Extent string

// The extents, in order.
const (
	Indexed Extent = "indexed" // every index page, durably, and the publisher lends the pieces that it lacks
	Whole   Extent = "whole"   // every piece, durably, and none is known to be damaged
	Sound   Extent = "sound"   // that, and each has been written or read from the device since the lease began
)

// Ready asks an origin to check that it has an image to some extent.
type Ready struct {
	Record store.Record `json:"record"`
	Extent Extent       `json:"extent"`
}

// A Lease makes one upload's requests to one origin.
type Lease struct {
	client         *Client
	origin, upload string
}

// Lease is that of the upload with a random ID. It must be taken before any other use.
func (c *Client) Lease(origin, upload string) Lease { return Lease{c, origin, upload} }

// On returns the same lease on another client's connections.
func (l Lease) On(c *Client) Lease { return c.Lease(l.origin, l.upload) }

const leaseParameter = "lease"

// LeaseOf returns the ID of the lease that a request belongs to. An origin with two addresses gives an upload two.
func LeaseOf(r *http.Request) string { return r.URL.Query().Get(leaseParameter) }

func (l Lease) path(base string) string {
	return base + "?" + url.Values{leaseParameter: {l.upload + "@" + l.origin}}.Encode()
}

// InLeaseOrder lists the origins in the order in which every publisher takes its leases, however it spells their addresses.
// Publishers then cannot wait for each other.
func (q Quorum) InLeaseOrder() []string {
	return slices.SortedFunc(slices.Values(q.origins), func(a, b string) int { return strings.Compare(q.who[a].Run, q.who[b].Run) })
}

// UploadOf returns the ID of the upload that a lease belongs to.
func UploadOf(lease string) string {
	upload, _, _ := strings.Cut(lease, "@")
	return upload
}

// Take waits for any gc to end. The lease lasts until it is closed, or ctx ends.
func (l Lease) Take(ctx context.Context) (io.Closer, error) {
	return l.client.post(ctx, l.origin, l.path(PathLease), nil)
}

// Find says what the origin has of each content. Unless unread is set, the origin reads each piece that it counts as held.
func (l Lease) Find(ctx context.Context, contents Contents, unread bool) ([]store.Found, error) {
	if unread {
		return askAbout[Finds](ctx, l, PathFindUnread, contents)
	}
	return askAbout[Finds](ctx, l, PathFind, contents)
}

// Offer says whether the origin lacks a sound copy of each piece.
func (l Lease) Offer(ctx context.Context, names []piece.Name) ([]bool, error) {
	return askAbout[[]bool](ctx, l, PathOffer, names)
}

// askAbout expects an answer for each of some pieces.
// The lists are long, and encoding/json would take a twentieth of a next release's time over them.
func askAbout[Answers ~[]A, Questions ~[]Q, A, Q any](ctx context.Context, l Lease, path string, questions Questions) (answers Answers, _ error) {
	request, err := json.Marshal(questions)
	if err != nil {
		return nil, err
	}
	reply, err := l.client.post(ctx, l.origin, l.path(path), bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	if err := json.UnmarshalRead(io.LimitReader(reply, MaxReply), &answers); err != nil {
		return nil, l.client.unreachable(l.origin, err)
	} else if len(answers) != len(questions) {
		return nil, fmt.Errorf("origin %s answered for %d pieces of %d", l.origin, len(answers), len(questions))
	}
	return answers, nil
}

// ReadAhead returns once the origin has read what it has of an image.
func (l Lease) ReadAhead(ctx context.Context, digest piece.Name) error {
	return l.tell(ctx, PathReadAhead, digest)
}

// Ready fails with store.ErrIncomplete if the origin lacks some of an image, and no other origin can supply it.
func (l Lease) Ready(ctx context.Context, r store.Record, extent Extent) error {
	return l.tell(ctx, PathReady, Ready{r, extent})
}

func (l Lease) tell(ctx context.Context, path string, request any) error {
	_, err := call[struct{}](ctx, l.client, l.origin, l.path(path), request)
	return err
}

// Meet finds the origins that take an upload: all or, if least is not 0, those that answer if they are that many.
// It fails unless the farm can make a change now.
func (c *Client) Meet(ctx context.Context, least int) (q Quorum, m Meeting, err error) {
	q, err = c.convene(ctx, least, Purpose{})
	if err == nil {
		q.optional = q.optional && least < len(c.origins) // an upload that can spare no origin waits for a slow disk
		m, err = q.meet(ctx, Occasion{Preliminary: true})
	}
	return q, m, err
}

// LookUp asks an origin what a name or a tag means. It says ErrNotFound only of a word that can be bound.
func (c *Client) LookUp(ctx context.Context, origin, word string) (store.Record, error) {
	return ask[store.Record](ctx, c, origin, PathLookUp, word)
}

// Piece reads one from the first origin that has a sound copy. It says store.ErrNotFound only if every origin has answered.
func (c *Client) Piece(ctx context.Context, name piece.Name) ([]byte, error) {
	buf := piece.NewBuffer(piece.MaxStored)
	defer piece.Recycle(buf)
	var failures error
	for _, origin := range c.origins {
		body, err := c.postJSON(ctx, origin, PathPieces, []piece.Name{name})
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		_, stored, err := readPiece(body, (*[piece.MaxStored]byte)(buf))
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
	return q.change(ctx, catalog.Command{Bind: &binding}, func(origin string) string { return q.Lease(origin, upload).path(PathChange) })
}

// Shelve has the origin record that it holds a bound image, and tell the hosts of it.
func (l Lease) Shelve(ctx context.Context, r store.Record) error {
	ctx, stop := linger(ctx) // an interrupted publish that succeeds must leave an image that can be tagged
	defer stop()
	return l.tell(ctx, PathShelve, catalog.Ref{Name: r.Name, Digest: r.Digest.String()})
}
