// Package monitor is a daemon's plain HTTP port: Prometheus metrics, health checks and, on an origin, the live page.
// Nothing here is counted as it happens: a request reads what the daemon counts anyway.
package monitor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"swarmboot/internal/platform/gate"
	"swarmboot/internal/platform/goruntime"
)

const (
	// Off is the address that turns the port off.
	Off = "off"
	// timeout is how long a daemon may take to answer before it counts as stuck.
	timeout = 5 * time.Second
)

// Daemon is what a port tells of.
type Daemon struct {
	defaultAddr string
	metrics     func(context.Context, *metrics) error // takes the daemon's main locks, so it returns only if the daemon is alive
	ready       func(context.Context) error           // nil if the daemon can do its job
	page        http.Handler                          // may be nil
}

// Serve serves d at addr until stop. If addr is "" it tries the daemon's default, and does without
// if that is taken, since several daemons may share a machine.
func Serve(addr string, d Daemon, log *slog.Logger) (stop func(), err error) {
	if addr == Off {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", cmp.Or(addr, d.defaultAddr))
	if err != nil && addr == "" {
		log.Info("no monitoring port; --monitor chooses another", "err", err)
		return func() {}, nil
	} else if err != nil {
		return nil, fmt.Errorf("--monitor: %w", err)
	}
	server := &http.Server{
		Handler:     goruntime.DieOnPanic(d.routes()),
		ReadTimeout: time.Minute, WriteTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	go server.Serve(gate.ListenPlain(listener)) //nolint:errcheck // it ends with Close
	log.Info("monitoring", "url", "http://"+listener.Addr().String())
	return func() { server.Close() }, nil
}

func (d Daemon) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		var text bytes.Buffer
		m := &metrics{w: &text}
		m.process()
		err := d.metrics(r.Context(), m)
		reply(w, text.String(), err)
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		reply(w, "ok\n", d.metrics(r.Context(), &metrics{w: io.Discard}))
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) { reply(w, "ok\n", d.ready(r.Context())) })
	if d.page != nil {
		mux.Handle("GET /", d.page)
	}
	return http.TimeoutHandler(mux, timeout, "the daemon is stuck\n")
}

func reply(w http.ResponseWriter, text string, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	fmt.Fprint(w, text)
}
