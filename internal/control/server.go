package control

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"swarmboot/internal/retry"
)

const maxRequest = 64 << 10

// Handler serves a node's calls. An error is a line of text, with status 503 if it is worth retrying.
func Handler(n Node) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /v1/status", query(n.Status))
	mux.Handle("GET /v1/disks", query(n.Disks))
	mux.Handle("POST /v1/attach", command(n.Attach))
	mux.Handle("POST /v1/detach", command(n.Detach))
	mux.Handle("POST /v1/warm", command(n.Warm))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "the node does not know this command: is it an older version?", http.StatusNotFound)
	})
	return mux
}

func query[Out any](call func(context.Context) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		out, err := call(r.Context())
		reply(w, out, err)
	}
}

func command[In, Out any](call func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest))
		decoder.DisallowUnknownFields() // an old node must not ignore an option such as "keep"
		if err := decoder.Decode(&in); err != nil {
			http.Error(w, "the node does not understand the request: "+err.Error(), http.StatusBadRequest)
			return
		}
		// The server notices a caller's departure only once the body has been read to its end.
		_, _ = io.CopyN(io.Discard, r.Body, maxRequest)
		out, err := call(r.Context(), in)
		reply(w, out, err)
	}
}

func reply(w http.ResponseWriter, out any, err error) {
	switch {
	case err == nil:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(out) // fails only if the caller has gone
	case retry.Worthwhile(err):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	}
}
