package cli

import (
	"fmt"
	"io"
	"strings"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
)

type replaceCommand struct {
	Addrs []string `arg:"" name:"host:port" help:"Each origin or witness that now runs on a new machine or disk. Make sure that the old one is off, since it could otherwise give out old tags."`
	Key   string   `default:"/etc/swarmboot/swarm.key" placeholder:"FILE" help:"The farm's key, or a publisher's (default: ${default})."`
}

func (c *replaceCommand) Run(e *env) error {
	for _, addr := range c.Addrs {
		if err := originapi.CheckAddress(addr); err != nil {
			return wrongValue{err}
		}
	}
	client, err := farmFlags{Origins: c.Addrs, Key: c.Key}.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.Replace(e.ctx); err != nil {
		return err
	}
	return e.printChange(map[string][]string{"replaced": c.Addrs}, func(w io.Writer) {
		fmt.Fprintf(w, "the vote of %s now belongs to the machine that answers there\n", strings.Join(c.Addrs, " and of "))
	})
}
