package nodeapi

import (
	"context"
	"net/http"
)

// Resign is a file server's word that nobody has its file open for writing, so that the disk's next writer may be anyone.
type Resign struct {
	VM     string `json:"vm"`
	Socket string `json:"socket"` // that of the disk
}

// Resign implements Node.
func (c Client) Resign(ctx context.Context, r Resign) (struct{}, error) {
	return call[struct{}](ctx, c, http.MethodPost, "resign", r)
}
