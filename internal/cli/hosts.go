package cli

import (
	"io"
	"slices"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
)

type hostsCommand struct {
	Image string    `placeholder:"NAME" help:"Also show how much of this image's hot set each host holds. A tag will do."`
	Farm  farmFlags `embed:""`
}

func (c *hostsCommand) Validate() (err error) {
	if c.Image != "" {
		_, err = catalog.ParseRef(c.Image)
	}
	return err
}

func (c *hostsCommand) Run(e *env) error {
	client, err := c.Farm.consult(e.ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	lists, err := originclient.ListHosts[dashboard.Fleet](e.ctx, client, originapi.HostsQuery{Image: c.Image})
	if err != nil {
		return err
	} else if len(lists) < len(client.Origins()) {
		e.log.Warn("not every origin answered")
	}
	fleet := dashboard.MergeFleets(lists)
	if c.Image != "" && !slices.ContainsFunc(fleet, func(h dashboard.FleetHost) bool { return h.Hot != nil }) {
		e.log.Warn("no host has counted a hot set; an image has one once it or an ancestor has been booted", "image", c.Image)
	}
	return e.print(fleet, func(w io.Writer) { fleet.WriteText(w, c.Image != "") })
}
