package cli

import (
	"fmt"
	"io"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
)

type farmCommand struct {
	Farm  farmFlags `embed:""`
	VM    string    `name:"vm" xor:"subject" placeholder:"NAME" help:"Say where this VM's waiting went, instead."`
	Image string    `xor:"subject" env:"-" config:"table" placeholder:"NAME" help:"Show only the storms and boots of the image with this name or tag."`
}

// watch returns the fullest of the origins' views.
func (f farmFlags) watch(e *env, query originapi.WatchQuery) (dashboard.Farm, error) {
	client, err := f.consult(e.ctx)
	if err != nil {
		return dashboard.Farm{}, err
	}
	defer client.Close()
	views, silent := originclient.Watch[dashboard.View](e.ctx, client, query)
	if len(views) == 0 && originclient.MayBeSlow(silent) {
		e.log.Warn("no origin has answered in time, perhaps because their links are full, so waiting longer", "for", originclient.Patience, "err", silent)
		views, silent = originclient.WatchPatiently[dashboard.View](e.ctx, client, query)
	}
	if len(views) == 0 {
		return dashboard.Farm{}, silent
	} else if silent != nil {
		e.log.Warn("not every origin answered", "err", silent)
	}
	return dashboard.Merge(client.Origins(), views), nil
}

func (c *farmCommand) Run(e *env) error {
	seen, err := c.Farm.watch(e, originapi.WatchQuery{VM: c.VM})
	if err != nil {
		return err
	}
	if ring, err := keys.Load(c.Farm.Key); err == nil && seen.Health.Key != (keys.Trust{}) && ring.Trust() != seen.Health.Key {
		e.log.Warn("this command's key is at another step of the rotation than the origin's", "own", ring.Trust(), "origin", seen.Health.Key)
	}
	if c.Image != "" && !seen.OnlyImage(c.Image) {
		return fmt.Errorf("no image has the name or tag %q", c.Image)
	}
	if c.VM == "" {
		return e.print(seen, seen.WriteText)
	}
	if len(seen.Named) == 0 {
		return fmt.Errorf("no host has reported a VM named %q", c.VM)
	}
	return e.print(seen.Named, func(w io.Writer) {
		for _, vm := range seen.Named {
			vm.WriteText(w)
		}
	})
}
