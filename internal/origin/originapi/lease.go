package originapi

import (
	"net/http"
	"strings"

	"swarmboot/internal/image/store"
)

// The paths of an upload, in the order of their use. Package upload drives them.
const (
	PathLease      = "/lease"       // a reply that stays open, and meanwhile keeps gc from the pieces of the requests that name it
	PathFind       = "/find"        // Contents -> Finds
	PathFindUnread = "/find-unread" // the same, as store.Lease.FindUnread answers it
	PathReadAhead  = "/read-ahead"  // a digest: the origin reads that image, which PathReady then need not
	PathReadings   = "/readings"    // from another origin, an upload's ID -> a reply that stays open with the lease, see store.Proof.Tell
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
	// Dealt, with Sound, lets another origin's reading of a piece stand for this one's. The lease then has the image only Whole.
	// An origin of 0.6.0 ignores it, and reads everything.
	Dealt bool `json:"dealt,omitempty"`
}

// LeaseParameter names the lease in the query of a request.
const LeaseParameter = "lease"

// CommitParameter says, in the query of PathLease, that the upload is no release.
const CommitParameter = "commit"

// DealtParameter says, in the query of PathReadAhead, that a Ready with Dealt will follow.
const DealtParameter = "dealt"

// LeaseOf returns the ID of the lease that a request belongs to. An origin with two addresses gives an upload two.
func LeaseOf(r *http.Request) string { return r.URL.Query().Get(LeaseParameter) }

// UploadOf returns the ID of the upload that a lease belongs to.
func UploadOf(lease string) string {
	upload, _, _ := strings.Cut(lease, "@")
	return upload
}
