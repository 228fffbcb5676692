package nodeapi

import (
	"context"
	"net/http"

	"swarmboot/internal/image/index"
)

// Compare asks how a stopped VM's disk differs from its image.
type Compare struct {
	VM string `json:"vm"`
	// Revision, if set, asks only for a failure if the disk may have changed since the reply that gave it.
	Revision string `json:"revision,omitempty"`
}

// Changes is a disk as the parts of its image that it keeps, and the ranges to read from it. All else is zeros.
type Changes struct {
	Disk     Disk          `json:"disk"`
	Revision string        `json:"revision"`
	Kept     []index.Part  `json:"kept"`
	Data     []index.Range `json:"data"`
}

// Changes implements Node.
func (c Client) Changes(ctx context.Context, compare Compare) (Changes, error) {
	return longCall[Changes](ctx, c, http.MethodPost, "changes", compare)
}
