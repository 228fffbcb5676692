package source

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/retry"
)

// A conversion has qemu-img write an image's disk to a scratch file. qemu-img probes no format and opens no file by a
// name from the image: it is given each file as a descriptor, once that file has passed the same checks as any source.
// An uncompressed image of one file is only mapped, and then read in place.
type conversion struct {
	in     *Input
	files  []*os.File
	layers []*rawFile  // those files that hold the image
	mapped *mappedDisk // of the last layer by itself; nil if that cannot be read in place
}

// A blockNode tells QEMU how to open an image.
type blockNode map[string]any

func (n blockNode) String() string {
	text, _ := json.Marshal(n) // It holds only strings and other nodes.
	return "json:" + string(text)
}

// openForeignImage reads a VMDK, VHD, VHDX or VDI image.
func (in *Input) openForeignImage(ctx context.Context, l *layer, k *kind) (disk, int64, error) {
	if k.footer {
		return openFixedVHD(l)
	}
	if _, err := exec.LookPath("qemu-img"); err != nil {
		return nil, 0, fmt.Errorf("%s is %s, which is read through qemu-img; install the package qemu-utils", l.name, k.what)
	}
	c := &conversion{in: in}
	image, err := c.describe(ctx, l, k.format)
	if err != nil {
		return nil, 0, err
	}
	if len(c.layers) == 1 && c.mapped != nil {
		return c.mapped, c.mapped.size, nil
	}
	scratch, err := in.scratchFile()
	if err != nil {
		return nil, 0, scratchError(l.name, err)
	}
	if err := c.convert(ctx, l, image, scratch); err != nil {
		return nil, 0, err
	}
	raw, err := in.measureScratch(scratch, l.name)
	if err != nil {
		return nil, 0, err
	}
	return raw, raw.size, nil
}

// convert stops qemu-img once it has written more than the image's files can honestly hold.
func (c *conversion) convert(ctx context.Context, l *layer, image blockNode, scratch *os.File) error {
	const checkEvery, statBlockBytes = 50 * time.Millisecond, 512
	var stored int64
	for _, file := range c.layers {
		stored += file.size
	}
	c.in.growth.countAtOnce(stored)
	check := func() error {
		info, err := scratch.Stat()
		if err == nil {
			err = c.in.growth.checkSaved(info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes)
		}
		if err != nil {
			return c.in.readError(err)
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	running, finish := context.WithCancel(ctx)
	group.Go(func() error {
		defer finish()
		_, err := c.run(ctx, l, "convert", "-W", "-O", "raw", image.String(), c.pass(scratch))
		return err
	})
	group.Go(func() error {
		for retry.Sleep(running, checkEvery) {
			if err := check(); err != nil {
				return err
			}
		}
		return check()
	})
	return group.Wait()
}

// describe checks that an image is whole, and says how to open it.
func (c *conversion) describe(ctx context.Context, l *layer, format Format) (blockNode, error) {
	if err := c.in.needFile(ctx, l); err != nil {
		return nil, err
	}
	image := blockNode{"driver": string(format)}
	var err error
	switch format {
	case VMDK:
		return c.describeVMDK(ctx, l)
	case VHD:
		err = checkDynamicVHD(ctx, l.file)
		image = blockNode{"driver": "vpc", "force_size_calc": "current_size"} // Its geometry may cover less than the disk.
	case VHDX:
		_, err = readVHDX(l.file)
	case VDI:
		err = checkVDI(l.file)
	}
	if err != nil {
		return nil, err
	}
	path, err := c.passLayer(ctx, l)
	if err != nil {
		return nil, err
	}
	image["file"] = fileNode(path)
	return image, c.survey(ctx, l, image)
}

func fileNode(path string) blockNode {
	return blockNode{"driver": "file", "filename": path, "locking": "off"}
}

// pass returns the path by which qemu-img can open a file.
func (c *conversion) pass(file *os.File) string {
	c.files = append(c.files, file)
	return fmt.Sprint("/proc/self/fd/", syscall.Stderr+len(c.files))
}

// passLayer passes a copy, unless qemu-img's own reading of the file is covered by its proof.
func (c *conversion) passLayer(ctx context.Context, l *layer) (string, error) {
	raw := l.file
	if raw.file == nil || raw.start != 0 {
		var err error
		raw, err = c.in.save(ctx, l)
		if err != nil {
			return "", err
		}
	}
	c.layers = append(c.layers, raw)
	return c.pass(raw.file), nil
}

// survey maps an image of one file. It fails unless each run of data has a place of its own within that file.
func (c *conversion) survey(ctx context.Context, l *layer, image blockNode) error {
	size, err := c.diskSize(ctx, l, image) // first, since the map of a disk that is too large takes minutes
	if err != nil {
		return err
	}
	file := c.layers[len(c.layers)-1]
	if image["driver"] == string(VHDX) {
		c.mapped, err = mapVHDX(file, size)
		return err
	}
	output, err := c.run(ctx, l, "map", "--output=json", image.String())
	if err != nil {
		return err
	}
	var extents []struct {
		Start, Length int64
		Offset        *int64
		Zero          bool
	}
	if err := json.Unmarshal(output, &extents); err != nil {
		return fmt.Errorf("reading qemu-img's map of %s: %w", l.name, err)
	}
	mapped := &mappedDisk{file: file, size: size}
	c.mapped = mapped
	for _, e := range extents {
		switch {
		case e.Offset != nil && *e.Offset+e.Length > file.size: // QEMU may call such a run zeros.
			return file.reaches(*e.Offset + e.Length)
		case e.Zero:
		case e.Offset == nil: // It is compressed.
			c.mapped = nil
		default:
			mapped.runs = append(mapped.runs, mappedRun{e.Start, e.Start + e.Length, *e.Offset})
		}
	}
	return mapped.check()
}

// diskSize fails for a disk that is larger than any image may be.
func (c *conversion) diskSize(ctx context.Context, l *layer, image blockNode) (int64, error) {
	output, err := c.run(ctx, l, "info", "--output=json", image.String())
	if err != nil {
		return 0, err
	}
	var info struct {
		Size float64 `json:"virtual-size"`
	}
	if err := json.Unmarshal(output, &info); err != nil {
		return 0, fmt.Errorf("reading qemu-img's description of %s: %w", l.name, err)
	}
	return int64(info.Size), refuseOversize(l.name, info.Size)
}

// qemuNoise matches the parts of qemu-img's complaints that mean nothing to the user.
var qemuNoise = lazy.Regexp(`qemu-img: |Could not open '.*': |json:\{.*\}|/proc/self/fd/\d+:?`)

func (c *conversion) run(ctx context.Context, l *layer, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, "qemu-img", args...)
	command.ExtraFiles, command.Stderr, command.Env = c.files, &complaint, append(os.Environ(), "LC_ALL=C")
	// In the terminal's process group, Ctrl-C would look like a damaged file.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	output, err := command.Output()
	if err == nil || ctx.Err() != nil {
		return output, ctx.Err()
	}
	cause := strings.Join(strings.Fields(qemuNoise().ReplaceAllString(complaint.String(), "")), " ")
	if strings.Contains(cause, "No space left") {
		return nil, scratchError(l.name, errors.New("no space left on device"))
	}
	return nil, fmt.Errorf("qemu-img cannot read %s, which may be damaged or truncated, or hold only changes to a parent: %s", l.name, printable(cmp.Or(cause, err.Error())))
}
