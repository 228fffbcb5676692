package fleet

import (
	"context"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/longlock"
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
	saving longlock.Mutex // taken before mu

	mu      sync.Mutex
	hosts   map[string]catalog.Statement // by ID
	saved   map[string]context.Context   // by ID; each ends once the file has the host, or it has waited long enough
	unsaved bool
}

// recallCallers takes in the file. One that cannot be read leaves its hosts to the trash's grace.
func (f *Fleet) recallCallers() {
	hosts, _ := statefile.Read[map[string]catalog.Statement](f.config.FS, filepath.Join(f.config.Dir, callersFile), callersVersion)
	maps.DeleteFunc(hosts, func(_ string, host catalog.Statement) bool { return f.config.Catalog.Farm().Excludes(host.Farm) })
	f.config.Catalog.Recall(hosts)
	f.callers.hosts, f.callers.saved = map[string]catalog.Statement{}, map[string]context.Context{}
	maps.Copy(f.callers.hosts, hosts)
}

// Arrive is Catalog.Arrive that returns once a restart would not lose the host.
func (f *Fleet) Arrive(host catalog.Caller) error {
	if err := f.config.Catalog.Arrive(host); err != nil || !f.config.Catalog.Unlogged(host.ID) {
		return err
	}
	c := &f.callers
	c.mu.Lock()
	saved := c.saved[host.ID]
	if saved == nil {
		var done func()
		saved, done = context.WithTimeout(context.Background(), callerTimeout)
		c.hosts[host.ID], c.saved[host.ID], c.unsaved = host.Statement, saved, true
		f.config.Tasks.Go(func() {
			defer done()
			_ = f.saveCallers() // the timer tries again, and logs any failure
		})
	}
	c.mu.Unlock()
	<-saved.Done()
	return nil
}

// saveCallers brings the file up to date. Hosts that arrive during one write share the next.
func (f *Fleet) saveCallers() error {
	c := &f.callers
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
	err := f.config.Member.WithRoom(func() error {
		return statefile.Write(f.config.SharedFS, filepath.Join(f.config.Dir, callersFile), callersVersion, hosts)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsaved = c.unsaved || err != nil
	return err
}

// pruneCallers drops the hosts that the log has taken.
func (f *Fleet) pruneCallers() error {
	c := &f.callers
	c.mu.Lock()
	for id := range c.hosts {
		if !f.config.Catalog.Unlogged(id) {
			delete(c.hosts, id)
			delete(c.saved, id)
			c.unsaved = true
		}
	}
	c.mu.Unlock()
	return f.saveCallers()
}
