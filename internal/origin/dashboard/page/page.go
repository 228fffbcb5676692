// Package page shows a dashboard.View in a browser. The origin renders it whole, and a small script keeps it up to date in place.
package page

import (
	"bytes"
	"cmp"
	"embed"
	"html/template"
	"net/http"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
)

// firstRows is how much of a search's result shows until all of it is asked for.
const firstRows = 50

//go:embed page.html page.css page.js
var files embed.FS

// layout is parsed at first use, since every command pays for work done at start-up.
var layout = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page.html").Funcs(template.FuncMap{
		"size": dashboard.Size, "span": dashboard.Span, "count": humanize.Comma, "ago": humanize.Time, "failures": dashboard.Failures,
		"clock": dashboard.Clock, "marks": marks,
	}).ParseFS(files, "page.html"))
})

type content struct {
	dashboard.View
	Find     string
	FoundAll int  // VMs, hosts and images
	Cut      bool // only the first of those are listed
	Racks    []rack
	Latest   *dashboard.Image // the one searched for, or else the one attached last
	Traffic  traffic
	Latency  []bar
}

type rack struct {
	Site, Name string
	Hosts      []dashboard.Host
}

// Handler serves the page and its files. ?q=TEXT adds the VMs, hosts and images that match, and ?all does not shorten those lists.
func Handler(view func(originapi.WatchQuery) dashboard.View) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /page.css", http.FileServerFS(files))
	mux.Handle("GET /page.js", http.FileServerFS(files))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		find := strings.TrimSpace(cmp.Or(query.Get("q"), query.Get("vm")))
		var page bytes.Buffer
		if err := layout().Execute(&page, arrange(view(originapi.WatchQuery{Find: find}), find, query.Has("all"))); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy",
			"default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		_, _ = page.WriteTo(w) // fails only if the browser has gone
	})
	return mux
}

func arrange(v dashboard.View, find string, all bool) content {
	c := content{View: v, Find: find, Racks: racks(v.Hosts), Traffic: trafficChart(v.Samples), Latency: latencyChart(v.Samples)}
	c.FoundAll = len(c.Found) + len(c.FoundHosts) + len(c.FoundImages)
	c.Cut = !all && max(len(c.Found), len(c.FoundHosts), len(c.FoundImages)) > firstRows
	if c.Cut {
		c.Found, c.FoundHosts, c.FoundImages = first(c.Found), first(c.FoundHosts), first(c.FoundImages)
	}
	for i, image := range v.Images {
		if image.Boots > 0 && (c.Latest == nil || image.LastAttached.After(c.Latest.LastAttached)) {
			c.Latest = &v.Images[i]
		}
	}
	if len(v.FoundImages) == 1 && v.FoundImages[0].Boots > 0 {
		c.Latest = &v.FoundImages[0]
	}
	return c
}

func first[T any](rows []T) []T { return rows[:min(len(rows), firstRows)] }

// imageTable is some images, with the farm that they are in.
type imageTable struct {
	Images         []dashboard.Image
	Origins, Hosts int
}

// Table is for the template, which can pass only one value.
func (c content) Table(images []dashboard.Image) imageTable {
	return imageTable{images, len(c.Origins), c.Counts.Up}
}

// marks draws a rack's hosts. A loop in the template costs several reflective calls for each of 1,000 hosts.
func marks(hosts []dashboard.Host) template.HTML {
	var out strings.Builder
	for _, h := range hosts {
		out.WriteString(`<i class="` + template.HTMLEscapeString(string(h.State)) + `" title="` + template.HTMLEscapeString(h.Addr) + `"></i>`)
	}
	return template.HTML(out.String())
}

// racks groups hosts that are sorted by site and rack.
func racks(hosts []dashboard.Host) (racks []rack) {
	for _, h := range hosts {
		if len(racks) == 0 || racks[len(racks)-1].Name != h.Rack || racks[len(racks)-1].Site != h.Site {
			racks = append(racks, rack{Site: h.Site, Name: h.Rack})
		}
		last := &racks[len(racks)-1]
		last.Hosts = append(last.Hosts, h)
	}
	return racks
}
