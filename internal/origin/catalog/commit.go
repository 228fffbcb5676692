package catalog

import (
	"fmt"
	"slices"
)

// commit merges facts. Names, tags and members are on disk before anyone sees them; hosts wait for SaveHosts.
func (r *Replica) commit(f Facts) error {
	r.apply(Facts{Hosts: f.Hosts})
	if len(f.Names)+len(f.Tags)+len(f.Members) == 0 {
		return nil
	}
	r.savingMain.Lock()
	defer r.savingMain.Unlock()
	r.mu.RLock()
	news := Facts{Names: r.names.news(f.Names), Tags: r.tags.news(f.Tags), Members: r.members.news(f.Members)}
	if len(news.Names)+len(news.Tags)+len(news.Members) == 0 {
		r.mu.RUnlock()
		return nil
	}
	all := Facts{Names: r.names.with(news.Names), Tags: r.tags.with(news.Tags), Members: r.members.with(news.Members)}
	r.mu.RUnlock()
	removed := slices.DeleteFunc(sortedKeys(news.Names), func(name string) bool { return !news.Names[name].removed() })
	if len(removed) > 0 { // for the programs that use the store without an origin
		if err := r.Shelf.WithRoom(func() error { return r.Shelf.Remove(removed...) }); err != nil {
			return fmt.Errorf("recording a removal: %w", err)
		}
	}
	if err := r.Shelf.WithRoom(func() error { return r.write(mainFile, all) }); err != nil {
		return fmt.Errorf("saving the catalogue: %w", err)
	}
	r.apply(news)
	return nil
}
