package originapi

import (
	"swarmboot/internal/origin/catalog"
)

// Listing is an image as the whole farm sees it.
type Listing = catalog.Stocked

// Overview is the farm's images and tags.
type Overview = catalog.Overview

// ListQuery asks for an origin's catalog.Inventory.
type ListQuery struct {
	// CatchUp has the origin first hear from a majority, and write the log to its disk anew.
	CatchUp bool `json:"catch_up,omitempty"`
	// Names, if there are any, lets the origin leave out the other images. One of 0.6.0 does not.
	Names []string `json:"names,omitempty"`
}
