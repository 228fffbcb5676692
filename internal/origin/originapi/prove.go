package originapi

// PathProveStore has an origin read from its device, and repair what it can from the others.
const PathProveStore = "/prove-store" // -> a Proven now and then, until one is Done

// Proven is how far an origin has read all that gc would keep.
type Proven struct {
	Read  int64 `json:"read"`
	Total int64 `json:"total"` // the store's bytes, of which some need no reading
	Done  bool  `json:"done,omitempty"`

	Run     string   `json:"run,omitempty"`
	Failure string   `json:"failure,omitempty"`
	Damaged []string `json:"damaged,omitempty"` // names
	// Unrecorded has the short digests of the images that VMs stand on, that have no record, and that are not whole.
	Unrecorded []string `json:"unrecorded,omitempty"`
}
