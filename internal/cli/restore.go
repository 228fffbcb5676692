package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/origin/offsite"
)

type restoreCommand struct {
	From  string `required:"" placeholder:"s3://BUCKET/PREFIX" help:"Where the backups are. The AWS_ variables give the server and the credentials."`
	Store string `placeholder:"DIR" help:"The folder to fill, which must be empty or new (default: the store that origin would use)."`
	ID    string `env:"-" config:"table" placeholder:"ID" help:"The backup to restore, as --list shows it (default: the last whole one)."`
	List  bool   `env:"-" config:"table" help:"List the backups, the newest last, and restore nothing."`
}

func (c *restoreCommand) Run(e *env, line *kong.Context) error {
	folder, err := openBucket("--from", c.From)
	if err != nil {
		return err
	}
	defer folder.Close()
	if c.List {
		backups, err := offsite.List(e.ctx, folder)
		if err != nil {
			return err
		}
		return e.print(backups, func(w io.Writer) {
			for _, b := range backups {
				fmt.Fprintln(w, b.ID)
			}
		})
	}
	if err := defaultToOriginsStore(line, &c.Store); err != nil {
		return err
	}
	done, err := offsite.Restore(e.ctx, folder, c.ID, c.Store)
	if err != nil {
		return err
	}
	warnOfExcused(e, done.Excused)
	if done.Later > 0 && c.ID == "" {
		e.log.Warn("later backups are not whole, but may have newer images: --list shows them", "count", done.Later)
	}
	return e.print(done, func(w io.Writer) {
		fmt.Fprintf(w, "%s has %s as of %s, checked: copied %s, reused %s\n", done.Out, english.Plural(done.Images, "image", ""),
			done.Backup.Began.Format(time.RFC3339), binarySize(done.Copied), binarySize(done.Reused))
	})
}
