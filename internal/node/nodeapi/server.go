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
	"swarmboot/internal/platform/goruntime"
)

const maxRequest = 64 << 10

// NewServer serves a node's calls, as docs/api.md describes them.
func NewServer(n Node, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           goruntime.DieOnPanic(handler(n)),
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
	handle := func(method, call string, serve http.HandlerFunc) {
		mux.Handle(method+" /v1/"+call, serve)
		mux.Handle(method+" /"+protocol+"/"+call, serve)
	}
	handle("GET", "status", query(n.Status))
	handle("GET", "disks", query(n.Disks))
	handle("GET", "disks/{vm}", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("follow") {
			followDisk(n, w, r)
			return
		}
		disk, err := n.Disk(r.Context(), r.PathValue("vm"))
		reply(w, disk, err)
	})
	handle("GET", "given-up/{id}", func(w http.ResponseWriter, r *http.Request) {
		givenUp, err := n.GivenUp(r.Context(), r.PathValue("id"))
		reply(w, givenUp, err)
	})
	attach := command(forVisible(func(ctx context.Context, a Attach) (Attached, error) {
		disk, err := n.Attach(ctx, a)
		return disk.WithForms(), err
	}))
	handle("POST", "attach", attach)
	mux.Handle("POST /"+protocol+"/"+attachToCommit, attach)
	handle("POST", "start", command(n.Start))
	handle("POST", "file-failed", command(n.FileFailed))
	mux.Handle("POST /"+protocol+"/mount", command(forVisible(n.Mount)))
	mux.Handle("POST /"+protocol+"/unmount", command(forVisible(n.Unmount)))
	mux.Handle("POST /"+protocol+"/seek", command(n.Seek))
	mux.HandleFunc("POST /"+protocol+"/lease", letCache)
	mux.Handle("POST /"+protocol+"/too-old", command(n.TooOld))
	if sharer, ok := n.(Sharer); ok {
		mux.Handle("POST /"+protocol+"/share", serveShare(sharer))
	}
	handle("POST", "detach", command(func(ctx context.Context, d detachRequest) (Detached, error) {
		if d.ID != nil && (strict.Unmarshal(d.ID, &d.Detach.ID) != nil || d.Detach.ID == "") {
			return Detached{}, BadRequest.Errorf("the id is empty or not a string: give one, or leave it out to detach whichever disk the VM has")
		}
		return n.Detach(ctx, d.Detach)
	}))
	handle("POST", "drain", command(n.Drain))
	handle("POST", "warm", command(func(ctx context.Context, w Warm) (Warmed, error) {
		if _, err := catalog.ParseRef(w.Image); err != nil {
			return Warmed{}, badRequest(err)
		}
		return n.Warm(ctx, w)
	}))
	handle("POST", "changes", command(forVisible(n.Changes)))
	mux.HandleFunc("/", unknownCall)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path.Clean("/"+r.URL.Path) { // the mux would redirect, in HTML
			unknownCall(w, r)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

// detachRequest tells an empty or null ID, as from a script's unset variable, from none.
type detachRequest struct {
	Detach
	ID json.RawMessage `json:"id"`
}

// forVisible refuses a call that leads to a connection to a disk, if the node would refuse that. A disk's socket cannot say why.
func forVisible[In, Out any](call func(context.Context, In) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, in In) (none Out, _ error) {
		if err := CallerOf(ctx).CheckVisible(); err != nil && ConnOf(ctx) != nil {
			return none, err
		}
		return call(ctx, in)
	}
}

func unknownCall(w http.ResponseWriter, r *http.Request) {
	reply(w, nil, UnknownCall.Errorf("the node has no call %.20s %.80q; it speaks the protocols v1 and %s", r.Method, r.URL.Path, protocol))
}

func query[Out any](call func(context.Context) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		out, err := call(r.Context())
		reply(w, out, err)
	}
}

func command[In, Out any](call func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		in, err := decode[In](w, r)
		if err != nil {
			reply(w, nil, err)
			return
		}
		out, err := call(r.Context(), *in)
		reply(w, out, err)
	}
}

// decode refuses whatever is in doubt: the node must not ignore an option such as "keep", nor pick one of two.
// Reading the body to its end also lets the server notice a caller's departure.
func decode[In any](w http.ResponseWriter, r *http.Request) (in *In, _ error) {
	err := strict.UnmarshalRead(http.MaxBytesReader(w, r.Body, maxRequest), &in, strict.RejectUnknownMembers(true))
	if err == nil && in == nil {
		err = errors.New("it is null, not an object")
	}
	if err != nil {
		return nil, BadRequest.Errorf("the node does not understand the request: %w", err)
	}
	return in, nil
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
