package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/origin/beside"
)

type backupCommand struct {
	Store string `default:"/var/lib/swarmboot/store" placeholder:"DIR" help:"The store to copy. Its origin may be running (default: ${default})."`
	Out   string `required:"" placeholder:"DIR" help:"The folder to make. It must not exist. To restore it, start an origin on a copy of it."`
	Reuse string `placeholder:"DIR" help:"An earlier backup on the same file system. What it already has is hard-linked and not copied, and either backup can be deleted alone."`
}

func (c *backupCommand) Run(e *env) error {
	done, err := beside.BackUp(e.ctx, c.Store, c.Out, c.Reuse)
	if err != nil {
		return err
	}
	return e.print(done, func(w io.Writer) {
		fmt.Fprintf(w, "%s has %s, checked: copied %s, reused %s\n", done.Out, english.Plural(done.Images, "image", ""), binarySize(done.Copied), binarySize(done.Reused))
	})
}
