package origin

import (
	"context"
	"net/http"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
)

// hotTimeout is how long a host has to say what it holds. One that is new to the image fetches its plan first.
const hotTimeout = 2 * time.Second

func (o *Origin) listHosts(r *http.Request, query originapi.HostsQuery) (_ dashboard.Fleet, err error) {
	o.awaitHosts(r.Context())
	var hot map[string]*originapi.HotSet
	if query.Image != "" {
		hot, err = o.hotSets(r, query.Image)
	}
	fleet := o.watcher.Fleet()
	for i := range fleet {
		fleet[i].Hot = hot[fleet[i].Addr]
	}
	return fleet, err
}

// hotSets asks the hosts what they hold of an image, and returns the answers by address. Asking costs nothing while nobody wants to
// know, and counts the pieces that a host has from other images too.
func (o *Origin) hotSets(r *http.Request, image string) (map[string]*originapi.HotSet, error) {
	ref, err := catalog.ParseRef(image)
	if err != nil {
		return nil, refused("%w", err)
	}
	answer, err := o.resolve(r, originapi.Query{Name: ref.Name})
	if err != nil {
		return nil, err
	} else if err := ref.Check(answer.Record); err != nil || answer.Plan == (piece.Ref{}) {
		return nil, err
	}
	hot, _, _ := o.askingHot.Do(answer.Plan.Name.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(o.ctx, hotTimeout)
		defer cancel()
		hot := map[string]*originapi.HotSet{}
		for v, reply := range o.visits.askAll(ctx, originapi.Ask{Plan: &answer.Plan}) {
			if reply != nil {
				hot[v.Self.Addr] = reply.Hot
			}
		}
		return hot, nil
	})
	return hot.(map[string]*originapi.HotSet), nil
}
