package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
)

type forgetCommand struct {
	Addr string `arg:"" optional:"" name:"host:port" help:"The host, origin or witness that is gone for good. A host's ID will also do."`
	// Force and LostHistory let a farm go on without a machine or a history that is gone. They are off because the origins cannot
	// tell what is gone from what is cut off, and a wrong guess loses images or changes. Give them once you know. See
	// journal/council.md.
	Force       bool       `env:"-" config:"table" help:"Forget a host although it has VMs, whose images gc may then free. Or forget a member although the rest are no majority: your word that all who do not answer are off. If they may have changes that the rest lack, the farm then waits for --lost-history."`
	MissingFor  config.Age `env:"-" config:"table" placeholder:"DURATION" help:"Forget every host that has been missing for this long, such as 30d. Those that had VMs need --force."`
	LostHistory bool       `env:"-" help:"Accept that the farm has lost changes, as after every member was restored from a backup, most members lost their stores, or members were forgotten by force, so that it gives names and tags and takes changes again. After lost stores, or a restore from a backup or any other copy of a store, it needs the farm's own key."`
	Farm        farmFlags  `embed:""`
}

func (c *forgetCommand) Run(e *env) error {
	if c.LostHistory && c.MissingFor > 0 || (c.LostHistory || c.MissingFor > 0) == (c.Addr != "") {
		return wrongValue{errors.New("give either an address or --lost-history, or else a positive --missing-for")}
	} else if err := originapi.CheckAddress(c.Addr); err != nil && !catalog.IsID(c.Addr) && c.Addr != "" {
		return wrongValue{err}
	}
	// A config file may still list the origin that is being forgotten.
	c.Farm.Origins = slices.DeleteFunc(c.Farm.Origins, func(origin string) bool { return origin == c.Addr })
	client, err := c.Farm.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	if c.MissingFor > 0 {
		return c.forgetMissing(e, client)
	}
	if c.LostHistory {
		return c.acceptLoss(e, client)
	}
	was, err := client.Forget(e.ctx, c.Addr, c.Force)
	if err != nil {
		return err
	}
	return e.printChange(was, func(w io.Writer) {
		switch {
		case was.Origin:
			fmt.Fprintf(w, "forgot %s: the farm no longer waits for it\n", c.Addr)
		case was.Host:
			fmt.Fprintf(w, "forgot host %s: gc no longer spares any image for it\n", c.Addr)
		default:
			fmt.Fprintf(w, "no origin knows %s\n", c.Addr)
		}
		if was.HistoryLost {
			fmt.Fprintln(w, catalog.ErrHistoryLost)
		}
	})
}

func (c *forgetCommand) acceptLoss(e *env, client *originclient.Client) error {
	ring, _, err := c.Farm.key("")
	if err != nil {
		return err
	}
	var accepted struct {
		Backup time.Time `json:"backup_taken,omitzero"`
	}
	taken, emptied, err := client.Restored(e.ctx)
	if err != nil {
		return err
	} else if !taken.IsZero() && ring.Info().Role != "" { // a narrower key, which the origins would ask to try again
		return catalog.ErrNeedsFarmKey
	} else if err := client.Pardon(e.ctx); err != nil {
		return err
	}
	forgotten := "revoked keys"
	if !taken.IsZero() && !emptied {
		accepted.Backup = taken
		forgotten = "the keys that were revoked after its backup of " + accepted.Backup.Format(time.RFC3339)
	}
	return e.printChange(accepted, func(w io.Writer) {
		fmt.Fprintln(w, "the farm goes on from the history that it has: check every tag with `swarmboot tags`, and publish any lost image again")
		fmt.Fprintf(w, "it may also have forgotten %s: check `swarmboot revoke --list`, and revoke again any that it lacks\n", forgotten)
	})
}

func (c *forgetCommand) forgetMissing(e *env, client *originclient.Client) error {
	missing, err := client.ForgetMissing(e.ctx, time.Duration(c.MissingFor), c.Force)
	if err != nil {
		return err
	}
	return e.printChange(missing, func(w io.Writer) {
		fmt.Fprintln(w, "hosts forgotten:", len(missing.Forgotten))
		for _, addr := range missing.WithVMs {
			fmt.Fprintf(w, "kept %s, which had VMs: if its disks are gone for good, add --force\n", addr)
		}
	})
}
