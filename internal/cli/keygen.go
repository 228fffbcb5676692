package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"swarmboot/internal/platform/keys"
)

type keygenCommand struct {
	Out   string    `required:"" placeholder:"KEYFILE" help:"The file to write. It must not exist."`
	From  string    `placeholder:"KEYFILE" help:"Start from this key instead of making a new farm."`
	Role  keys.Role `enum:"node,origin,publisher," default:"" placeholder:"ROLE" help:"Issue a key for one role only: node, origin or publisher. Needs --from."`
	Trust []string  `placeholder:"KEYFILE" help:"Also trust the farm of this key, while keys are rotated."`
}

func (c *keygenCommand) Validate() error {
	if c.Role != "" && c.From == "" {
		return errors.New("--role needs --from, the farm's key")
	}
	return nil
}

func (c *keygenCommand) Run(e *env) error {
	ring, err := c.key()
	if err != nil {
		return err
	}
	others := make([]*keys.Ring, len(c.Trust))
	for i, path := range c.Trust {
		if others[i], err = keys.Load(path); err != nil {
			return err
		}
	}
	if ring, err = ring.Trusting(others...); err != nil {
		return err
	}
	if err := ring.Save(c.Out); err != nil {
		return err
	}
	if file, err := os.Stat(c.Out); err == nil && file.Mode()&0o077 != 0 {
		e.log.Warn("this file system ignores modes, so other users may be able to read the key", "file", c.Out, "mode", file.Mode())
	}
	info := ring.Info()
	return e.print(info, func(w io.Writer) {
		kind := "the key"
		if info.Role != "" {
			kind = "the " + string(info.Role) + " key"
		}
		fmt.Fprintf(w, "%s: %s of farm %s, trusting %s\n", c.Out, kind, info.Farm, strings.Join(info.Trusts, " and "))
	})
}

func (c *keygenCommand) key() (*keys.Ring, error) {
	if c.From == "" {
		return keys.Generate()
	}
	ring, err := keys.Load(c.From)
	if err != nil || c.Role == "" {
		return ring, err
	}
	return ring.Issue(c.Role)
}
