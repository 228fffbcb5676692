package shape

import (
	"fmt"
	"strings"
)

// Crossings is the bytes that a storm put on the links that machines share.
type Crossings struct {
	IntoRacks    int64          `json:"into_racks"`
	BetweenSites int64          `json:"between_sites"` // all of Sites, both ways
	Sites        []SiteCrossing `json:"sites,omitempty"`
}

// SiteCrossing is the bytes on one far site's link.
type SiteCrossing struct {
	Name string `json:"name"`
	In   int64  `json:"in"`
	Out  int64  `json:"out"`
}

// AddSite counts a far site's link.
func (c *Crossings) AddSite(name string, in, out int64) {
	c.Sites, c.BetweenSites = append(c.Sites, SiteCrossing{name, in, out}), c.BetweenSites+in+out
}

func (c Crossings) String() string {
	parts := []string{fmt.Sprintf("%.0f MB into racks", float64(c.IntoRacks)/1e6)}
	for _, s := range c.Sites {
		parts = append(parts, fmt.Sprintf("%.1f MB into %s and %.1f MB out", float64(s.In)/1e6, s.Name, float64(s.Out)/1e6))
	}
	return strings.Join(parts, "; ")
}
