package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/origin/offline"
	"swarmboot/internal/origin/originapi"
)

type backupCommand struct {
	Store string `placeholder:"DIR" help:"The store to copy. Its origin may be running (default: the store that origin would use)."`
	Out   string `required:"" placeholder:"DIR" help:"The folder to make. It must not exist. To restore it, start an origin on a copy of it."`
	Reuse string `placeholder:"DIR" help:"An earlier backup on the same file system. What it already has is hard-linked and not copied, and either backup can be deleted alone."`
	Key   string `placeholder:"FILE" help:"Any key of the farm, with which to ask the members what the copy must have. A lone origin's store needs none (default: the key that origin would use)."`

	Unconfirmed bool `env:"-" config:"table" help:"Copy the store as it is, without asking the farm, as when all members are stopped. The copy may then lack changes."`
}

func (c *backupCommand) askFarm(ctx context.Context, members []string) (originapi.Moment, error) {
	client, err := farmFlags{Origins: members, Key: c.Key}.connect("")
	if err != nil {
		return originapi.Moment{}, err
	}
	defer client.Close()
	return client.Moment(ctx)
}

func (c *backupCommand) Run(e *env, line *kong.Context) error {
	if c.Store == "" || c.Key == "" {
		origin, err := originSettings(line)
		if err != nil {
			return err
		}
		c.Store, c.Key = cmp.Or(c.Store, origin.Store), cmp.Or(c.Key, origin.Key)
	}
	ask := c.askFarm
	if c.Unconfirmed {
		ask = nil
	}
	done, err := offline.BackUp(e.ctx, c.Store, c.Out, c.Reuse, ask)
	if err != nil {
		return err
	}
	warnOfExcused(e, done.Excused)
	for _, folder := range done.Kept {
		e.log.Warn("an earlier attempt has images or changes that the store now lacks, so it stays", "folder", folder)
	}
	return e.print(done, func(w io.Writer) {
		fmt.Fprintf(w, "%s has %s, checked: copied %s, reused %s\n", done.Out, english.Plural(done.Images, "image", ""), binarySize(done.Copied), binarySize(done.Reused))
	})
}

// originSettings returns those that an origin would have here, so that a command beside it follows its table in the config file.
func originSettings(line *kong.Context) (*originCommand, error) {
	asOrigin, _, err := parse(append([]string{"origin"}, asArguments(map[string]string{"config": configPath(line)})...))
	if err != nil {
		return nil, wrongValue{fmt.Errorf("the store and the key come from the settings of origin: %w", err)}
	}
	return &asOrigin.Origin.Origin, nil
}
