package origin

import (
	"reflect"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
)

const (
	racksFile    = "racks.json"
	racksVersion = 1
)

// rememberHosts carries the watcher's memos over restarts, and lists the hosts that have not come back. The catalogue knows which there are.
func (o *Origin) rememberHosts(path string) {
	saved, _ := statefile.Read[[]dashboard.Memo](o.disk, path, racksVersion) // without it they are missing, in no rack
	o.watcher.Recall(saved)
	save := func() (err error) {
		if now := o.watcher.Memos(); !reflect.DeepEqual(now, saved) {
			err = statefile.Write(o.disk, path, racksVersion, now)
			if err == nil {
				saved = now
			}
		}
		return err
	}
	o.tasks.Go(func() {
		if !retry.Sleep(o.ctx, returnTime) {
			return
		}
		for _, host := range o.catalog.Hosts() {
			o.watcher.Expect(host.Addr)
		}
		o.every(dashboard.Period, "save the hosts' labels and troubles", save)
		_ = save() // only what operators see depends on it
	})
}
