package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/origin/offsite"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/bucket"
)

type backupCommand struct {
	Store string `placeholder:"DIR" help:"The store to copy. Its origin may be running (default: the store that origin would use)."`
	Out   string `required:"" placeholder:"DIR" bucket:"" help:"The folder to make, which must not exist, or s3://BUCKET/PREFIX. The AWS_ variables give a bucket's server and credentials."`
	// Reuse makes a backup cost only what is new. It is off because backups that share a file are damaged together. Set it for frequent
	// backups on one file system. See journal/backups.md.
	Reuse string `placeholder:"DIR" help:"An earlier backup on the same file system. What it already has is hard-linked and not copied, and either backup can be deleted alone."`
	Key   string `placeholder:"FILE" help:"Any key of the farm, with which to ask the members what the copy must have. A lone origin's store needs none (default: the key that origin would use)."`

	Bucket bucketFlags `embed:""`

	// Unconfirmed copies a store while no majority answers. It is off because a lagging origin's copy would pass for a current one.
	// Turn it on while all members are stopped. See journal/backups.md.
	Unconfirmed bool `env:"-" config:"table" help:"Copy the store as it is, without asking the farm, as when all members are stopped. The copy may then lack changes."`
}

// bucketFlags are those of backup and of origin.
type bucketFlags struct {
	KeepBackups config.Age `default:"14d" placeholder:"AGE" help:"How long a backup stays in the bucket once a later one is there, at least 2d (default: ${default})."`
}

func (f bucketFlags) options() (offsite.Options, error) {
	if time.Duration(f.KeepBackups) < offsite.MinKeep {
		return offsite.Options{}, wrongValue{errors.New("--keep-backups must be at least 2d, since a backup that is under way relies on the one before it")}
	}
	return offsite.Options{Keep: time.Duration(f.KeepBackups)}, nil
}

func openBucket(flag, address string) (*bucket.Folder, error) {
	folder, err := bucket.Open(address)
	if err != nil {
		return nil, wrongValue{fmt.Errorf("%s: %w", flag, err)}
	}
	return folder, nil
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
	if bucket.IsAddress(c.Out) {
		return c.toBucket(e, line, ask)
	} else if err := config.RefuseTyped(line, "is only for a bucket, since a backup to a folder deletes no other", "keep-backups"); err != nil {
		return wrongValue{err}
	}
	done, err := offline.BackUp(e.ctx, c.Store, c.Out, c.Reuse, ask)
	if err != nil {
		return err
	}
	return printBackup(e, done, done)
}

func (c *backupCommand) toBucket(e *env, line *kong.Context, ask offline.AskFarm) error {
	if err := config.RefuseTyped(line, "is only for a folder: a backup to a bucket reuses the last one there by itself", "reuse"); err != nil {
		return wrongValue{err}
	}
	options, err := c.Bucket.options()
	if err != nil {
		return err
	}
	folder, err := openBucket("--out", c.Out)
	if err != nil {
		return err
	}
	defer folder.Close()
	options.Ask = ask
	done, err := offsite.BackUp(e.ctx, c.Store, folder, options)
	if err != nil {
		return err
	} else if done.Unpruned != nil {
		e.log.Warn("cannot delete earlier backups", "err", done.Unpruned)
	}
	return printBackup(e, done.BackedUp, done)
}

func printBackup(e *env, done offline.BackedUp, asJSON any) error {
	warnOfExcused(e, done.Excused)
	for _, folder := range done.Kept {
		e.log.Warn("an earlier attempt has images or changes that the store now lacks, so it stays", "folder", folder)
	}
	return e.print(asJSON, func(w io.Writer) {
		fmt.Fprintf(w, "%s has %s, checked: copied %s, reused %s\n", done.Out, english.Plural(done.Images, "image", ""), binarySize(done.Copied), binarySize(done.Reused))
	})
}

// defaultToOriginsStore fills in a --store that was left out.
func defaultToOriginsStore(line *kong.Context, store *string) error {
	if *store != "" {
		return nil
	}
	origin, err := originSettings(line)
	if err == nil {
		*store = origin.Store
	}
	return err
}

// originSettings returns those that an origin would have here, so that a command beside it follows its table in the config file.
func originSettings(line *kong.Context) (*originCommand, error) {
	asOrigin, _, err := parse(append([]string{"origin"}, asArguments(map[string]string{"config": configPath(line)})...))
	if err != nil {
		return nil, wrongValue{fmt.Errorf("the store and the key come from the settings of origin: %w", err)}
	}
	return &asOrigin.Origin.Origin, nil
}
