package originapi

import (
	"net/http"
	"net/url"

	"swarmboot/internal/image/piece"
)

// Audience is the hosts that may fetch an upload's pieces before its image has a name.
type Audience string

// An upload that names no audience has none, so a guest's writes never spread by default.
const (
	Nobody    Audience = ""
	Followers Audience = "followers" // the hosts that keep an earlier release of the image
	Everyone  Audience = "everyone"  // those, and every other host for its share
)

// Showing says who may hear of an upload, and by what ID, which is the same at every origin.
type Showing struct {
	Audience Audience `json:"audience,omitempty"`
	Upload   string   `json:"upload,omitempty"`
}

// Path is where an upload with this showing goes.
// Path adds the showing to the path of a request.
func (s Showing) Path(base string) string {
	return base + "?" + url.Values{"for": {string(s.Audience)}, "id": {s.Upload}}.Encode()
}

// ShowingOf reads a request to PathUpload or PathRelay.
func ShowingOf(r *http.Request) Showing {
	query := r.URL.Query()
	return Showing{Audience(query.Get("for")), query.Get("id")}
}

// Preview is a new index page of an image that is still being published.
type Preview struct {
	Showing
	AllNew bool      `json:"all_new,omitempty"`
	Page   piece.Ref `json:"page"`
	New    []byte    `json:"new"` // a bit for each of the page's pieces, the lowest first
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
