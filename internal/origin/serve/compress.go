package serve

import (
	"compress/gzip"
	"net/http"
)

// Compressed gives a successful reply in gzip to a caller that asks for that. h must write nothing if it fails.
func Compressed(h Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.Header.Get("Accept-Encoding") != "gzip" {
			return h(w, r)
		}
		w.Header().Set("Content-Encoding", "gzip")
		packer := gzip.NewWriter(w)
		if err := h(compressedReply{w, packer}, r); err != nil {
			w.Header().Del("Content-Encoding")
			return err
		}
		_ = packer.Close() // fails only if the caller has gone
		return nil
	}
}

type compressedReply struct {
	http.ResponseWriter
	packer *gzip.Writer
}

func (c compressedReply) Write(p []byte) (int, error) { return c.packer.Write(p) }

func (c compressedReply) Unwrap() http.ResponseWriter { return c.ResponseWriter }
