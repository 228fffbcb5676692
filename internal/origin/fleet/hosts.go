package fleet

import (
	"context"
	"net/http"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
)

// hotTimeout is how long a host has to say what it holds. One that is new to the image fetches its plan first.
const hotTimeout = 2 * time.Second

// ListHosts describes the hosts, and what each holds of an image if the query names one.
func (f *Fleet) ListHosts(r *http.Request, query originapi.HostsQuery) (_ dashboard.Fleet, err error) {
	f.config.AwaitHosts(r.Context())
	var hot map[string]*originapi.HotSet
	if query.Image != "" {
		hot, err = f.hotSets(r, query.Image)
	}
	fleet := f.config.Watcher.Fleet()
	for i := range fleet {
		fleet[i].Hot = hot[fleet[i].Addr]
	}
	return fleet, err
}

// hotSets asks the hosts what they hold of an image, and returns the answers by address. Asking costs nothing while nobody wants to
// know, and counts the pieces that a host has from other images too.
func (f *Fleet) hotSets(r *http.Request, image string) (map[string]*originapi.HotSet, error) {
	ref, err := catalog.ParseRef(image)
	if err != nil {
		return nil, serve.Refused("%w", err)
	}
	answer, err := f.config.Resolve(r, originapi.Query{Name: ref.Name, IndexVersion: index.Version})
	if err != nil {
		return nil, err
	} else if err := ref.Check(answer.Record); err != nil || answer.Plan == (piece.Ref{}) {
		return nil, err
	}
	hot, _, _ := f.askingHot.Do(answer.Plan.Name.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(f.ctx, hotTimeout)
		defer cancel()
		hot := map[string]*originapi.HotSet{}
		for v, reply := range f.visits.askAll(ctx, originapi.Ask{Plan: &answer.Plan}) {
			if reply != nil {
				hot[v.Self.Addr] = reply.Hot
			}
		}
		return hot, nil
	})
	return hot.(map[string]*originapi.HotSet), nil
}
