package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"swarmboot/internal/piece"
	"swarmboot/internal/publish"
	"swarmboot/internal/store"
)

type publishCommand struct {
	Image string `arg:"" help:"A raw or qcow2 file, a block device, or - for raw bytes on standard input."`
	Name  string `required:"" help:"The name that guests attach by. It can never stand for other bytes."`
	Store string `required:"" placeholder:"DIR" help:"The store's folder."`

	Parent         string     `placeholder:"NAME" help:"The image whose boots predict this one's (default: the one that it shares most with)."`
	SHA256         piece.Name `name:"sha256" env:"SWARMBOOT_SHA256" placeholder:"HEX" help:"Refuse the input file unless it has this checksum."`
	FollowBacking  bool       `help:"Read the backing files that a qcow2 image names."`
	AllowTruncated bool       `help:"Accept a raw image that is shorter than its partition table or file system says."`
}

func (c *publishCommand) Run(e *env) error {
	var progress publish.Progress
	show, finish := progressBar(c.Name)
	record, err := publish.Run(e.ctx, publish.Config{
		Path: c.Image, Name: c.Name, Store: c.Store, Parent: c.Parent, SHA256: c.SHA256,
		FollowBacking: c.FollowBacking, AllowTruncated: c.AllowTruncated,
		Progress: func(p publish.Progress) { progress = p; show(p.Done, p.Total) },
	})
	finish()
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("interrupted; %s was not published", c.Name)
	} else if err != nil {
		return err
	}
	return e.print(struct {
		store.Record
		publish.Progress
	}{record, progress}, func(w io.Writer) {
		size := func(n int64) string { return humanize.Bytes(uint64(n)) }
		fmt.Fprintf(os.Stderr, "%s: a disk of %s with %s of data; %s was already stored, and the rest took %s\n",
			record.Name, size(record.Size), size(progress.Data), size(progress.Known), size(progress.Added))
		fmt.Fprintln(w, record.Digest)
	})
}

// progressBar counts bytes on standard error, if that is a terminal. A negative total is unknown.
func progressBar(label string) (show func(done, total int64), finish func()) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func(int64, int64) {}, func() {}
	}
	display := mpb.New(mpb.WithOutput(os.Stderr))
	bar := display.AddBar(0, mpb.PrependDecorators(decor.Name(label, decor.WCSyncSpaceR)), mpb.AppendDecorators(
		decor.Current(decor.SizeB1000(0), "% .1f"), decor.AverageSpeed(decor.SizeB1000(0), ", % .0f")))
	show = func(done, total int64) {
		bar.SetTotal(max(done, total), false)
		bar.SetCurrent(done)
	}
	return show, func() {
		bar.Abort(true)
		display.Wait()
	}
}
