package origin

import (
	"context"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/statefile"
)

const (
	callersFile    = "callers.json"
	callersVersion = 1
	// callerTimeout is how long a host waits for a disk that may have hung. Boots then go on, and the trash's grace covers a crash.
	callerTimeout = time.Second
)

// callers are the hosts that this origin has answered and the log may not know of, as while there is no majority.
// Their file carries them over a restart.
type callers struct {
	saving sync.Mutex // taken before mu

	mu      sync.Mutex
	hosts   map[string]catalog.Statement // by ID
	saved   map[string]context.Context   // by ID; each ends once the file has the host, or it has waited long enough
	unsaved bool
}

// recallCallers takes in the file. One that cannot be read leaves its hosts to the trash's grace.
func (o *Origin) recallCallers() {
	hosts, _ := statefile.Read[map[string]catalog.Statement](o.disk, filepath.Join(o.dir, callersFile), callersVersion)
	maps.DeleteFunc(hosts, func(_ string, host catalog.Statement) bool { return o.catalog.Farm().Excludes(host.Farm) })
	o.catalog.Recall(hosts)
	o.callers.hosts, o.callers.saved = map[string]catalog.Statement{}, map[string]context.Context{}
	maps.Copy(o.callers.hosts, hosts)
}

// arrive is Catalog.Arrive that returns once a restart would not lose the host.
func (o *Origin) arrive(host catalog.Caller) error {
	if err := o.catalog.Arrive(host); err != nil || !o.catalog.Unlogged(host.ID) {
		return err
	}
	c := &o.callers
	c.mu.Lock()
	saved := c.saved[host.ID]
	if saved == nil {
		var done func()
		saved, done = context.WithTimeout(context.Background(), callerTimeout)
		c.hosts[host.ID], c.saved[host.ID], c.unsaved = host.Statement, saved, true
		o.tasks.Go(func() {
			defer done()
			_ = o.saveCallers() // the timer tries again, and logs any failure
		})
	}
	c.mu.Unlock()
	<-saved.Done()
	return nil
}

// saveCallers brings the file up to date. Hosts that arrive during one write share the next.
func (o *Origin) saveCallers() error {
	c := &o.callers
	c.saving.Lock()
	defer c.saving.Unlock()
	c.mu.Lock()
	if !c.unsaved {
		c.mu.Unlock()
		return nil
	}
	hosts := maps.Clone(c.hosts)
	c.unsaved = false
	c.mu.Unlock()
	err := o.withRoom(func() error {
		return statefile.Write(sharedFiles{o.disk}, filepath.Join(o.dir, callersFile), callersVersion, hosts)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsaved = c.unsaved || err != nil
	return err
}

// pruneCallers drops the hosts that the log has taken.
func (o *Origin) pruneCallers() error {
	c := &o.callers
	c.mu.Lock()
	for id := range c.hosts {
		if !o.catalog.Unlogged(id) {
			delete(c.hosts, id)
			delete(c.saved, id)
			c.unsaved = true
		}
	}
	c.mu.Unlock()
	return o.saveCallers()
}
