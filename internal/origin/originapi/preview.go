package originapi

import "swarmboot/internal/image/piece"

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
