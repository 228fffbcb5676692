package nodeapi

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path"
	"time"

	strict "github.com/go-json-experiment/json"

	"swarmboot/internal/origin/catalog"
)

const maxRequest = 64 << 10

// notUnderstood is how every release begins its refusal of a request with a field that it does not know.
const notUnderstood = "the node does not understand the request"

// NewServer serves a node's calls, as docs/api.md describes them.
func NewServer(n Node, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler(n),
		ReadHeaderTimeout: time.Minute,
		IdleTimeout:       time.Minute,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			caller, _ := Peer(conn)
			return context.WithValue(WithCaller(ctx, caller), connKey{}, conn)
		},
	}
}

func handler(n Node) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /v1/status", query(n.Status))
	mux.Handle("GET /v1/disks", query(n.Disks))
	mux.HandleFunc("GET /v1/disks/{vm}", func(w http.ResponseWriter, r *http.Request) {
		disk, err := n.Disk(r.Context(), r.PathValue("vm"))
		reply(w, disk, err)
	})
	mux.HandleFunc("GET /v1/given-up/{id}", func(w http.ResponseWriter, r *http.Request) {
		givenUp, err := n.GivenUp(r.Context(), r.PathValue("id"))
		reply(w, givenUp, err)
	})
	mux.Handle("POST /v1/attach", command(func(ctx context.Context, a Attach) (Attached, error) {
		disk, err := n.Attach(ctx, a)
		return disk.WithForms(), err
	}))
	mux.Handle("POST /v1/start", command(n.Start))
	mux.Handle("POST /v1/detach", command(n.Detach))
	mux.Handle("POST /v1/drain", command(n.Drain))
	mux.Handle("POST /v1/warm", command(func(ctx context.Context, w Warm) (Warmed, error) {
		if _, err := catalog.ParseRef(w.Image); err != nil {
			return Warmed{}, badRequest(err)
		}
		return n.Warm(ctx, w)
	}))
	mux.Handle("POST /v1/changes", command(n.Changes))
	mux.HandleFunc("/", unknownCall)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path.Clean("/"+r.URL.Path) { // the mux would redirect, in HTML
			unknownCall(w, r)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

func unknownCall(w http.ResponseWriter, r *http.Request) {
	reply(w, nil, UnknownCall.Errorf("the node has no call %.20s %.80q: is it an older version?", r.Method, r.URL.Path))
}

func query[Out any](call func(context.Context) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		out, err := call(r.Context())
		reply(w, out, err)
	}
}

func command[In, Out any](call func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Whatever is in doubt is refused: an old node must not ignore an option such as "keep", nor pick one of two.
		// Reading the body to its end also lets the server notice a caller's departure.
		var in *In
		err := strict.UnmarshalRead(http.MaxBytesReader(w, r.Body, maxRequest), &in, strict.RejectUnknownMembers(true))
		if err == nil && in == nil {
			err = errors.New("it is null, not an object")
		}
		if err != nil {
			reply(w, nil, BadRequest.Errorf("%s: %w", notUnderstood, err))
			return
		}
		out, err := call(r.Context(), *in)
		reply(w, out, err)
	}
}

func reply(w http.ResponseWriter, out any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		f := describeFailure(err)
		w.WriteHeader(f.status())
		out = f
	} else if long, ok := out.(streamer); ok {
		replyInStream(w, long)
		return
	}
	_ = json.NewEncoder(w).Encode(out) // fails only if the caller has gone
}
