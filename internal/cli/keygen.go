package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/keys"
)

type keygenCommand struct {
	Out    string    `required:"" placeholder:"KEYFILE" help:"The file to write. It must not exist."`
	From   string    `placeholder:"KEYFILE" help:"Start from this key instead of making a new farm."`
	Role   keys.Role `placeholder:"ROLE" help:"Issue a key for one role only: node, origin, publisher, contributor or reader. Needs --from."`
	Prefix string    `env:"SWARMBOOT_KEY_PREFIX" config:"table" placeholder:"TEXT" help:"With --role contributor: the key can only add images whose names start with this."`
	Label  string    `env:"SWARMBOOT_KEY_LABEL" config:"table" placeholder:"TEXT" help:"With --role: say whose key it is. Origins log this with each change that the key makes."`
	Trust  []string  `placeholder:"KEYFILE" help:"Also trust the farm of this key, while keys are rotated."`
}

func (c *keygenCommand) Validate() error {
	switch {
	case c.holder() == keys.Holder{}:
		return nil
	case c.Role == "":
		return errors.New("--label and --prefix need --role")
	case c.From == "":
		return errors.New("--role needs --from, the farm's key")
	case c.Prefix != "" && store.CheckName(c.Prefix) != nil:
		return fmt.Errorf("--prefix: %w", store.CheckName(c.Prefix))
	}
	return c.holder().Check()
}

func (c *keygenCommand) holder() keys.Holder {
	return keys.Holder{Role: c.Role, Label: c.Label, Prefix: c.Prefix}
}

func (c *keygenCommand) Run(e *env) error {
	ring, err := c.key()
	if err != nil {
		return err
	}
	others := make([]*keys.Ring, len(c.Trust))
	for i, path := range c.Trust {
		others[i], err = keys.Load(path)
		if err != nil {
			return err
		}
	}
	ring, err = ring.Trusting(others...)
	if err != nil {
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
		if info.Label != "" {
			kind += " " + info.Label
		}
		if info.Prefix != "" {
			kind += " (for " + info.Prefix + "*)"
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
	return ring.IssueTo(c.holder())
}
