package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/keys"
)

type keygenCommand struct {
	Out  string    `required:"" placeholder:"KEYFILE" help:"The file to write. It must not exist."`
	From string    `placeholder:"KEYFILE" help:"Start from this key instead of making a new farm."`
	Role keys.Role `placeholder:"ROLE" help:"Issue a key for one role only: node, origin, publisher, contributor or reader. Needs --from."`
	// Prefix keeps teams from each other's images. It is off because only the operator knows the teams. Set it for every key that one
	// team holds. See journal/teams.md.
	Prefix string `env:"SWARMBOOT_KEY_PREFIX" config:"table" placeholder:"TEXT" help:"With --role reader, contributor or publisher: the key can only use images and tags whose names start with this."`
	Label  string `env:"SWARMBOOT_KEY_LABEL" config:"table" placeholder:"TEXT" help:"With --role: say whose key it is. Origins log this with each change that the key makes, and revoke takes it."`
	// Expires bounds the harm of a leak that nobody notices. It is off because a key that is not renewed in time stops its holder.
	// Set it for people and pipelines. See journal/revocation.md.
	Expires expiry   `env:"SWARMBOOT_KEY_EXPIRES" config:"table" placeholder:"WHEN" help:"With --role: the key stops working after this long, such as 90d or 12h, or at a time, such as 2030-01-31 or 2030-01-31T18:00:00Z."`
	Trust   []string `placeholder:"KEYFILE" help:"Also trust the farm of this key, while keys are rotated."`
}

// expiry is a flag's moment in the future.
type expiry struct{ at time.Time }

// UnmarshalText takes a duration, a time with its zone, or a date, which means its start in UTC.
func (e *expiry) UnmarshalText(text []byte) error {
	var life config.Age
	at, err := time.Parse(time.RFC3339, string(text))
	if err != nil {
		at, err = time.Parse(time.DateOnly, string(text))
	}
	if life.UnmarshalText(text) == nil {
		at, err = time.Now().Add(time.Duration(life)), nil
	}
	if err != nil {
		return fmt.Errorf("%.40q is neither a duration above 0, such as 90d or 12h, nor a time, such as 2030-01-31 or 2030-01-31T18:00:00Z", text)
	} else if at.Before(time.Now()) {
		return fmt.Errorf("%s has passed", text)
	}
	e.at = at.UTC().Round(time.Second)
	if e.at.Year() > 9999 {
		return fmt.Errorf("%s is past the year 9999 in UTC: leave --expires out for a key that never expires", text)
	}
	return nil
}

func (c *keygenCommand) Validate() error {
	switch {
	case c.holder() == keys.Holder{}:
		return nil
	case c.Role == "":
		return errors.New("--label, --prefix and --expires need --role")
	case c.From == "":
		return errors.New("--role needs --from, the farm's key")
	case c.Prefix != "" && store.CheckName(c.Prefix) != nil:
		return fmt.Errorf("--prefix: %w", store.CheckName(c.Prefix))
	}
	return c.holder().Check()
}

func (c *keygenCommand) holder() keys.Holder {
	return keys.Holder{Role: c.Role, Label: c.Label, Prefix: c.Prefix, Expires: c.Expires.at}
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
		fmt.Fprintf(w, "%s: %s of farm %s, trusting %s", c.Out, kind, info.Farm, strings.Join(info.Trusts, " and "))
		if !info.Expires.IsZero() {
			fmt.Fprint(w, ", good until ", info.Expires.Format(time.RFC3339))
		}
		fmt.Fprintln(w)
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
