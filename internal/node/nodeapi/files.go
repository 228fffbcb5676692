package nodeapi

import (
	"context"
	"io"
	"net/http"
)

// This file has the calls of the processes that serve a disk as a file.

// Mount says that the caller has mounted a disk as a writable file, which is to be the disk's only writer from now on.
// The caller leads the session of the file's servers, and lets nobody open the file before the call has succeeded.
type Mount struct {
	VM     string `json:"vm"`
	Socket string `json:"socket"` // that of the disk
	Path   string `json:"path"`
	Device string `json:"device"` // the mount's, as MAJOR:MINOR
}

// Mount implements Node.
func (c Client) Mount(ctx context.Context, m Mount) (struct{}, error) {
	return call[struct{}](ctx, c, http.MethodPost, "mount", m)
}

// Unmount implements Node. The file's holder says with it that nobody has the file open, or can open it again.
func (c Client) Unmount(ctx context.Context, m Mount) (struct{}, error) {
	return call[struct{}](ctx, c, http.MethodPost, "unmount", m)
}

// Seek asks where a disk's next hole or next data begins, as lseek does. The answer is the disk's size if there is none.
type Seek struct {
	VM     string `json:"vm"`
	Socket string `json:"socket"` // that of the disk
	From   int64  `json:"from"`
	Hole   bool   `json:"hole,omitempty"`
}

// Seek implements Node.
func (c Client) Seek(ctx context.Context, s Seek) (int64, error) {
	return call[int64](ctx, c, http.MethodPost, "seek", s)
}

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

// letCache answers a file's server of 0.6.0, which may outlive the node's upgrade, and caches pages only while this reply stays open.
// It may always do so, since no other process can write to a disk while a file's server is its client.
func letCache(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)        // only then does the context end when the caller hangs up
	_ = http.NewResponseController(w).Flush() // these fail only if the caller has gone
	<-r.Context().Done()
}
