package nodeapi

import (
	"context"
	"net/http"
)

// TooOld is a file server's question whether its disk turns it away for its age alone, so that a new process would be served.
type TooOld struct {
	VM     string `json:"vm"`
	Socket string `json:"socket"` // that of the disk
	// Since asks instead about a guest that opened the file at this tick of the host's clock, under an earlier server.
	Since uint64 `json:"since,omitempty"`
}

// TooOld implements Node.
func (c Client) TooOld(ctx context.Context, q TooOld) (bool, error) {
	return call[bool](ctx, c, http.MethodPost, "too-old", q)
}
