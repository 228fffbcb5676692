package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// diskFlags describe the disk that attach and run ask for.
type diskFlags struct {
	Image string `arg:"" help:"A name or a tag, or either with @DIGEST to pin the bytes."`
	dataFlag
	Disk     []diskValue `env:"-" config:"table" sep:"none" placeholder:"NAME=IMAGE" help:"Give the VM a further disk, or with NAME=blank:SIZE an empty one. Repeat it for more."`
	ReadOnly bool        `help:"Refuse writes to all of the VM's disks."`
	Size     config.Size `placeholder:"SIZE" help:"Make the first disk larger than the image; the rest reads as zeros."`
	// OverlayLimit bounds one guest's writes. It is off because no size suits every job, and the node already stops the largest
	// writer before the host is full. Set it where jobs need a fixed quota. See journal/full-host.md.
	OverlayLimit config.Size `placeholder:"SIZE" help:"Fail this guest's writes with ENOSPC once they fill this much of the host's disk."`
	SocketOwner  string      `placeholder:"USER[:GROUP]" help:"Who may open the disk's socket or file (default: you, root and the node's user)."`
	// File serves programs that cannot speak NBD. It is off because it needs FUSE, and is slower than a socket. Set it for
	// Firecracker, loop devices and the like. See journal/disk-at-a-path.md.
	File verbatim `env:"-" config:"table" xor:"path" placeholder:"PATH" help:"Give the disk as an ordinary file at this path, and a further disk at PATH.NAME."`
	// Confirmed keeps a job off a withdrawn image even if it names a digest or has a disk. It is off because those have the bytes that
	// they ask for, and could not start in an outage. Turn it on where a withdrawn build is worse than a late job. See journal/confirmed-names.md.
	Confirmed bool `help:"Have the origins confirm the image even with @DIGEST, --stale-ok or an existing disk, or else exit 75."`
	staleFlag
	Wait   time.Duration `env:"-" config:"table" placeholder:"DURATION" help:"Wait this long for an image that is not bootable yet, such as 10m, and then exit 75."`
	Resume bool          `xor:"old" help:"Go on with the VM's disk, although it has been written to or kept."`
	Fresh  bool          `xor:"old" help:"If the VM has a disk, delete it and make a clean one."`
	ttlFlag

	anyFile   bool          // File was not asked for, so a file that the disk has already will do
	fileOwner nodeapi.Owner // as checkFile has looked it up
}

type ttlFlag struct {
	TTL *time.Duration `name:"ttl" placeholder:"DURATION" help:"Delete the disk, even if it is kept, once nobody has used it for this long, such as 48h; 0 is never. A ttl from the environment or the config file spares an attached disk that a guest has used."`
}

// lifetime passes on a --ttl that was typed as the disk's own, and one from the environment or the config file as a default.
func (f ttlFlag) lifetime(line *kong.Context) (nodeapi.Lifetime, error) {
	switch {
	case f.TTL == nil:
		return nodeapi.Lifetime{}, nil
	case *f.TTL < 0:
		return nodeapi.Lifetime{}, wrongValue{errNegativeTTL}
	case config.Typed(line, "ttl"):
		return nodeapi.Lifetime{TTLSeconds: new(f.TTL.Seconds())}, nil
	default:
		return nodeapi.Lifetime{DefaultTTLSeconds: new(f.TTL.Seconds())}, nil
	}
}

var errNegativeTTL = errors.New("--ttl is negative")

// diskValue is NAME=IMAGE or NAME=blank:SIZE.
type diskValue nodeapi.DiskRequest

// UnmarshalText leaves the check of the name and the image to nodeapi.CheckDisks.
func (v *diskValue) UnmarshalText(text []byte) error {
	name, source, found := strings.Cut(string(text), "=")
	if !found || source == "" {
		return fmt.Errorf("%.80q is not a disk: write NAME=IMAGE or NAME=blank:SIZE", text)
	}
	written, blank := strings.CutPrefix(source, "blank:")
	if !blank {
		*v = diskValue{Name: name, Image: source}
		return nil
	}
	var size config.Size
	if err := size.UnmarshalText([]byte(written)); err != nil {
		return err
	}
	*v = diskValue{Name: name, Blank: int64(size)}
	return config.CheckPlausible("disk", written, int64(size), false)
}

// furtherDisks returns what --disk asks for.
func (f *diskFlags) furtherDisks() (disks []nodeapi.DiskRequest, _ error) {
	for _, disk := range f.Disk {
		disks = append(disks, nodeapi.DiskRequest(disk))
	}
	if err := nodeapi.CheckDisks(disks, f.ReadOnly); err != nil {
		return nil, wrongValue{fmt.Errorf("--disk: %w", err)}
	}
	return disks, nil
}

// send asks the node for the disk. A job, or a command that waits for its image, outlasts a restart of the node, and then waits for the time that is left.
func (f *diskFlags) send(e *env, a nodeapi.Attach, unlimited bool) (nodeapi.Disk, error) {
	a.Asked = time.Now()
	if !a.UntilExit && f.Wait == 0 {
		return f.ask(e.ctx, a, unlimited)
	}
	deadline := time.Now().Add(f.Wait)
	if f.Wait > 0 {
		log := e.log.With("image", a.Image, "at_most", f.Wait)
		defer time.AfterFunc(time.Second, func() { log.Info("waiting for the image") }).Stop()
	}
	return overRestart(e.ctx, e, deadline, func() (nodeapi.Disk, error) {
		if f.Wait > 0 { // it stays above zero, since an attach that does not wait exits 1 for a missing image
			a.WaitSeconds = max(time.Until(deadline), time.Millisecond).Seconds()
			a.Asked = time.Now() // An earlier try may have been waiting for the image.
		}
		disk, err := f.ask(e.ctx, a, unlimited)
		if errors.Is(err, nodeapi.NodeDown) && e.ctx.Err() != nil { // The node is not at fault.
			err = retry.Later(fmt.Errorf("stopped waiting for image %s: %w", a.Image, context.Cause(e.ctx)))
		}
		return disk, err
	})
}

// complete fills in a request from the flags.
func (f *diskFlags) complete(ctx context.Context, line *kong.Context, a nodeapi.Attach) (_ nodeapi.Attach, err error) {
	if f.Wait < 0 || f.Wait > nodeapi.MaxWait {
		return a, wrongValue{fmt.Errorf("--wait: %w", nodeapi.ErrWait)}
	}
	a.Owner, err = lookupOwner(ctx, f.SocketOwner)
	if err != nil {
		return a, wrongValue{fmt.Errorf("--socket-owner: %w", err)}
	}
	if err := nodeapi.CheckSize(int64(f.Size)); err != nil {
		return a, wrongValue{fmt.Errorf("--size: %w", err)}
	}
	a.Disks, err = f.furtherDisks()
	if err != nil {
		return a, err
	}
	a.Lifetime, err = f.lifetime(line)
	if err != nil {
		return a, err
	}
	a.Image, a.ReadOnly, a.Size, a.OverlayLimit = f.Image, f.ReadOnly, int64(f.Size), int64(f.OverlayLimit)
	a.Resume, a.Fresh, a.Confirmed, a.StaleOK = f.Resume, f.Fresh, f.Confirmed, f.StaleOK
	return a, nil
}

// ask makes one attempt. To the node an overlay limit of 0 asks for whichever the disk has, so unlimited refuses a disk that has one.
func (f *diskFlags) ask(ctx context.Context, a nodeapi.Attach, unlimited bool) (nodeapi.Disk, error) {
	if unlimited && !a.Fresh {
		disk, err := f.node().Disk(ctx, a.VM)
		if disk != nil && disk.OverlayLimit != 0 && disk.Job == 0 {
			err = nodeapi.Conflict.Errorf("VM %s is already attached with an overlay limit: --fresh replaces its disk", a.VM)
		}
		if err != nil {
			return nodeapi.Disk{}, err
		}
	}
	return f.node().Attach(ctx, a)
}

// attach completes a request, and sends it.
func (f *diskFlags) attach(e *env, line *kong.Context, a nodeapi.Attach) (disk nodeapi.Disk, err error) {
	a, err = f.complete(e.ctx, line, a)
	if err != nil {
		return disk, err
	}
	disk, err = f.send(e, a, f.OverlayLimit == 0 && config.Typed(line, "overlay-limit"))
	if err != nil {
		return disk, err
	}
	for _, d := range disk.All() {
		if d.Tag != "" {
			e.remark("%s stands on %s@%.12s, from the tag %s", qualified(disk.VM, d.Name), d.Image, d.Digest, d.Tag)
		}
		if d.Unsure {
			warnUnconfirmed(e, d.Image, d.Tag)
		}
	}
	if folder := barrier(disk.Socket, a.Owner); folder != "" {
		e.log.Warn("the socket's owner may be unable to pass through a folder on the way to it: use chmod o+x", "folder", folder)
	}
	return disk, nil
}

// qualified adds a further disk's name to a word, as in drive:data.
func qualified(word, disk string) string {
	if disk == "" {
		return word
	}
	return word + ":" + disk
}

// forms returns the ways to name each of a VM's disks, by the value of --format, qualified.
func forms(disk nodeapi.Disk, file diskfile.Path) map[string]string {
	all, texts := map[string]string{}, disk.TextForms()
	for i, d := range disk.All() {
		for format, form := range texts[i] {
			all[qualified(format, d.Name)] = form
		}
		if file != "" {
			all[qualified("file", d.Name)] = file.Of(d.Name)
		}
	}
	return all
}

// printForms prints one form of each of a VM's disks, in the guest's order.
func printForms(w io.Writer, disk nodeapi.Disk, file diskfile.Path, format string) {
	form := forms(disk, file)
	for _, d := range disk.All() {
		fmt.Fprintln(w, form[qualified(format, d.Name)])
	}
}

type attachCommand struct {
	VM string `name:"vm" required:"" help:"The VM's name, which is also the NBD export's."`
	diskFlags
	Socket verbatim `env:"-" config:"table" xor:"path" placeholder:"PATH" help:"Link this path to the disk's socket, and PATH.NAME to a further disk's. Only processes that start later may connect."`
	// The format vhost-user answers a guest sooner than NBD does. It is not the default because the hypervisor must share the
	// guest's memory with the node. Choose it for guests that make many small requests. See journal/vhost-user.md.
	Format string `enum:"uri,qemu,libvirt,blockdev,vhost-user,json" default:"uri" help:"What to print for each disk: ${enum}."`
}

// Validate is called by the parser.
func (c *attachCommand) Validate(line *kong.Context) error {
	if c.File != "" && config.Typed(line, "format") && c.Format != "json" {
		return errors.New("--file prints the file's path, so the only --format that goes with it is json")
	}
	return nil
}

func (c *attachCommand) Run(e *env, line *kong.Context) error {
	e, stop := e.untilCancelled(e.ctx)
	defer stop()
	socket, err := c.checkPath(e, c.VM, "--socket", c.Socket, fitsSocket)
	if err != nil {
		return err
	}
	file, err := c.checkFile(e, c.VM)
	if err != nil {
		return err
	}
	disk, err := c.attach(e, line, nodeapi.Attach{VM: c.VM, Fence: socket != "", File: string(file)})
	if err != nil {
		return err
	}
	formatWins := config.Typed(line, "format") && !config.Typed(line, "json")
	e.json = c.Format == "json" || e.json && !formatWins
	if socket != "" {
		disk, err = socket.Link(e.ctx, disk, c.Format == "vhost-user")
	} else if file != "" {
		c.Format = "file"
		_, err = c.mounts(file, disk).Serve(e.ctx)
	}
	if err == nil {
		disk = c.startParts(e, disk)
		err = e.print(disk.WithForms(), func(w io.Writer) { printForms(w, disk, file, c.Format) })
	} else if disk.WasKept == nil {
		e.log.Warn("the disk stays attached, without its path", "vm", disk.VM)
	}
	if disk.WasKept != nil && e.ctx.Err() != nil {
		err = retry.Later(context.Cause(e.ctx))
	}
	if disk.WasKept != nil && err != nil {
		c.keepAgain(e, disk)
	}
	return err
}

// keepAgain undoes a resume that its caller takes for failed, so that the disk does not wait for the caller's clean-up.
func (c *attachCommand) keepAgain(e *env, disk nodeapi.Disk) {
	ctx, cancel := nodeapi.ForLastWord(e.ctx)
	defer cancel()
	if _, err := c.node().Detach(ctx, nodeapi.Detach{VM: disk.VM, ID: disk.ID, Keep: true, Lifetime: *disk.WasKept}); err != nil {
		e.log.Warn("the disk is resumed, and detach will keep it again", "err", err)
	} else {
		e.log.Info("the disk is kept again")
	}
}
