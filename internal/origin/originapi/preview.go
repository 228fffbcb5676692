package originapi

import (
	"net/http"

	"swarmboot/internal/image/piece"
)

// Audience is the hosts that may fetch an upload's pieces before its image has a name.
type Audience string

// An upload that names no audience has none, so a guest's writes never spread by default.
const (
	Nobody    Audience = ""
	Followers Audience = "followers" // the hosts that keep an earlier release of the image
)

// uploadPath is where an upload for this audience goes.
func (a Audience) uploadPath() string { return PathUpload + "?for=" + string(a) }

// AudienceOf reads the audience of a request to PathUpload.
func AudienceOf(r *http.Request) Audience { return Audience(r.URL.Query().Get("for")) }

// Preview is a new index page of an image that is still being published.
type Preview struct {
	Page piece.Ref `json:"page"`
	New  []byte    `json:"new"` // a bit for each of the page's pieces, the lowest first
}

// SetNew notes that the upload brings the page's piece number i.
func (p *Preview) SetNew(i int) {
	for len(p.New) <= i/8 {
		p.New = append(p.New, 0)
	}
	p.New[i/8] |= 1 << (i % 8)
}

// IsNew reports what SetNew noted.
func (p Preview) IsNew(i int) bool { return i/8 < len(p.New) && p.New[i/8]&(1<<(i%8)) != 0 }
