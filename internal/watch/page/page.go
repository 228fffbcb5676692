// Package page shows a watch.View in a browser: one document that reloads itself, with no script.
package page

import (
	"bytes"
	_ "embed"
	"html/template"
	"net/http"
	"sync"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/farm"
	"swarmboot/internal/watch"
)

// Lists are cut to these lengths, so that a bad day fits on the page.
const (
	maxTroubled = 10
	maxImages   = 5
)

//go:embed page.html
var source string

// layout is parsed at first use, since every command pays for work done at start-up.
var layout = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{
		"size": watch.Size, "span": watch.Span, "count": humanize.Comma, "waits": waits,
	}).Parse(source))
})

type content struct {
	watch.View
	Origin, VM   string
	Paused       bool
	Racks        []rack
	Trouble      []watch.Host
	MoreTroubled int
	Traffic      traffic
	Latency      []bar
}

type rack struct {
	Name  string
	Hosts []watch.Host
}

// Handler serves the page of the origin at an address. ?vm=NAME adds that VM, and ?paused stops the reloading.
func Handler(origin string, view func(farm.WatchQuery) watch.View) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		c := content{Origin: origin, VM: query.Get("vm"), Paused: query.Has("paused")}
		c.View = view(farm.WatchQuery{VM: c.VM})
		c.Racks, c.Traffic, c.Latency = racks(c.Hosts), trafficChart(c.Samples), latencyChart(c.Samples)
		c.Images = c.Images[:min(len(c.Images), maxImages)]
		if c.Trouble = c.Troubled(); len(c.Trouble) > maxTroubled {
			c.Trouble, c.MoreTroubled = c.Trouble[:maxTroubled], len(c.Trouble)-maxTroubled
		}
		var page bytes.Buffer
		if err := layout().Execute(&page, c); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = page.WriteTo(w) // fails only if the browser has gone
	}
}

// racks groups hosts that are sorted by rack.
func racks(hosts []watch.Host) (racks []rack) {
	for _, h := range hosts {
		if len(racks) == 0 || racks[len(racks)-1].Name != h.Rack {
			racks = append(racks, rack{Name: h.Rack})
		}
		last := &racks[len(racks)-1]
		last.Hosts = append(last.Hosts, h)
	}
	return racks
}
