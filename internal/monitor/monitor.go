// Package monitor is a daemon's plain HTTP port: Prometheus metrics, health checks and, on an origin, the live page.
// Nothing here is counted as it happens: a request reads what the daemon counts anyway.
package monitor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// Off is the address that turns the port off.
	Off = "off"
	// patience is how long a daemon may take to answer before it counts as stuck.
	patience = 5 * time.Second
)

// Daemon is what a port tells of.
type Daemon struct {
	defaultAddr string
	metrics     func(metrics)               // takes the daemon's main locks, so it returns only if the daemon is alive
	ready       func(context.Context) error // nil if the daemon can do its job
	page        http.Handler                // may be nil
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
		Handler:     http.TimeoutHandler(d.routes(), patience, "the daemon is stuck\n"),
		ReadTimeout: time.Minute, WriteTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	go server.Serve(listener) //nolint:errcheck // it ends with Close
	log.Info("monitoring", "url", "http://"+listener.Addr().String())
	return func() { server.Close() }, nil
}

func (d Daemon) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collector(d.metrics), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		d.metrics(func(prometheus.Metric) {})
		fmt.Fprintln(w, "ok")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := d.ready(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	if d.page != nil {
		mux.Handle("GET /{$}", d.page)
	}
	return mux
}
