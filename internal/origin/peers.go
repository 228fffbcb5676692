package origin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// The pause between exchanges with one origin: the least, after a change, and the most.
const (
	minSyncPause = 30 * time.Millisecond
	maxSyncPause = time.Second
)

// stepPatience is how long exchanges with an origin may fail before that is a problem. It outlasts a restart.
const stepPatience = 5 * time.Second

// peers has a client for each address at which an origin has been sought.
type peers struct {
	ring    *keys.Ring
	clients sync.Map
}

func (p *peers) client(addr string) (*originapi.Client, error) {
	if client, exists := p.clients.Load(addr); exists {
		return client.(*originapi.Client), nil
	}
	fresh, err := originapi.NewClient([]string{addr}, p.ring, keys.Origin)
	if err != nil {
		return nil, err
	}
	client, _ := p.clients.LoadOrStore(addr, fresh) // an unused client needs no Close
	return client.(*originapi.Client), nil
}

func (p *peers) call(ctx context.Context, addr string, request catalog.Exchange) (catalog.Exchange, error) {
	client, err := p.client(addr)
	if err != nil {
		return catalog.Exchange{}, err
	}
	return client.Exchange(ctx, request)
}

func (p *peers) close() {
	for _, client := range p.clients.Range {
		client.(*originapi.Client).Close()
	}
}

func (o *Origin) exchange(_ *http.Request, request catalog.Exchange) (catalog.Exchange, error) {
	return o.catalog.Serve(request)
}

// followCatalog passes each change on to the hosts, and keeps in step with each origin that the catalogue names.
func (o *Origin) followCatalog() {
	for followed := map[string]bool{}; o.ctx.Err() == nil; {
		changed := o.catalog.Changed()
		for _, addr := range o.catalog.Sought() {
			if !followed[addr] {
				followed[addr] = true
				o.tasks.Go(func() { o.keepInStep(addr) })
			}
		}
		o.announce()
		o.pause(changed, maxSyncPause)
	}
}

func (o *Origin) keepInStep(addr string) {
	const complainAt = 5 // failures in a row: origins often start together
	fresh := retry.Backoff{Pause: 2 * minSyncPause, Max: maxSyncPause}
	for failures, backoff, inStep := 0, fresh, time.Now(); o.ctx.Err() == nil; {
		changed := o.catalog.Changed()
		var err error
		if slices.Contains(o.catalog.Sought(), addr) {
			_, err = o.catalog.Sync(o.ctx, addr)
		}
		if err == nil {
			if failures >= complainAt {
				o.log.Info("in step again", "peer", addr)
			}
			failures, backoff, inStep = 0, fresh, time.Now()
			o.condition.outOfStep.Delete(addr)
			o.pause(changed, maxSyncPause)
			continue
		}
		failures++
		if time.Since(inStep) > stepPatience {
			o.condition.outOfStep.Store(addr, err)
		}
		if failures == complainAt && o.ctx.Err() == nil {
			o.log.Warn("cannot keep in step with an origin; trying again", "err", err)
		}
		retry.Sleep(o.ctx, backoff.Next())
	}
}

// pause waits for a change, but for at least minSyncPause and at most longest.
func (o *Origin) pause(changed <-chan struct{}, longest time.Duration) {
	retry.Sleep(o.ctx, minSyncPause)
	select {
	case <-changed:
	case <-time.After(longest - minSyncPause):
	case <-o.ctx.Done():
	}
}
