package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/platform/keys"
)

type revokeCommand struct {
	Label string `arg:"" optional:"" help:"The label that keygen gave the key. For a key with none, unlabelled-ROLE, as in unlabelled-publisher."`
	// Force revokes a key that the farm depends on, or that has never called. It is off because the first stops the farm, and the second
	// is usually a mistyped label, which leaves the leaked key working. Give it once you have checked the label. See journal/revocation.md.
	Force bool      `env:"-" config:"table" help:"Revoke it although origins, witnesses or most hosts use it, or although no such key has ever called."`
	List  bool      `env:"-" help:"List the revoked labels instead. Any key can."`
	Farm  farmFlags `embed:""`
}

func (c *revokeCommand) Run(e *env) error {
	if c.List == (c.Label != "") {
		return wrongValue{errors.New("give either a label or --list")}
	} else if err := keys.CheckName(c.Label); err != nil && !c.List {
		return wrongValue{err}
	}
	client, err := c.Farm.connect("")
	if err != nil {
		return err
	}
	defer client.Close()
	if c.List {
		names, err := client.RevokedNames(e.ctx)
		if names == nil {
			return err
		}
		return errors.Join(err, e.print(names, func(w io.Writer) {
			for _, name := range names {
				fmt.Fprintln(w, name)
			}
		}))
	}
	done, err := client.Revoke(e.ctx, c.Label, c.Force)
	if err != nil {
		return err
	}
	return e.printChange(done, func(w io.Writer) {
		fmt.Fprintf(w, "revoked %s for good: %s and %s refuse it, and any that are away will when they return\n",
			done.Label, english.Plural(len(done.Members), "member", ""), english.Plural(done.Hosts, "host", ""))
		if len(done.ShutOut) > 0 {
			fmt.Fprintln(w, "shut out until they have a key with another label:", strings.Join(done.ShutOut, ", "))
		}
		if len(done.Unconfirmed) > 0 {
			fmt.Fprintln(w, "not confirmed, so the key may still work there:", strings.Join(done.Unconfirmed, ", "))
		}
	})
}
