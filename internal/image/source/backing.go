package source

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const maxBackingFiles = 32

// follow opens a file that an image names as its backing file or as an extent, which role says. The name may be a
// stranger's, so it is followed only on request, and only from an image that is itself a file on this machine.
func (in *Input) follow(ctx context.Context, image *layer, role, name string) (*layer, error) {
	switch {
	case !image.local:
		return nil, fmt.Errorf("%s has the %s %q, which is never followed from a download, a pipe or a packed file", image.name, role, WithoutSecrets(name))
	case !in.config.FollowBacking:
		return nil, fmt.Errorf("%s has the %s %q; give --follow-backing to publish that file's content too", image.name, role, WithoutSecrets(name))
	case image.depth == maxBackingFiles:
		return nil, fmt.Errorf("%s has a loop of backing files, or more than %d", in.Name, maxBackingFiles)
	}
	path, err := backingPath(image.file.Name(), name)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && info.Mode()&os.ModeCharDevice != 0 { // Merely opening one may do harm.
		return nil, fmt.Errorf("the %s of %s is not a file or a block device", role, image.name)
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // A named pipe would wait for its writer.
	if err != nil {
		return nil, fmt.Errorf("the %s of %s: %w", role, image.name, err)
	}
	in.files = append(in.files, file)
	raw, err := in.provenFile(ctx, file, nil)
	if err != nil {
		return nil, err
	}
	l := &layer{name: printable(path), fileName: path, file: raw, local: true, depth: image.depth + 1}
	return l, in.look(ctx, l)
}

// openBacking returns the disk under an image. format is what the image says of it, if anything.
func (in *Input) openBacking(ctx context.Context, image *layer, name string, format Format) (disk, int64, error) {
	l, err := in.follow(ctx, image, "backing file", name)
	if err != nil {
		return nil, 0, err
	}
	if format == "vpc" { // as QEMU calls it
		format = VHD
	}
	var k *kind
	if format != Raw { // A file that is recorded as raw is raw to QEMU too. What shows of it is checked with the whole disk.
		k, err = l.choose(format, false)
	}
	switch {
	case err != nil:
		return nil, 0, err
	case k == nil:
		if !in.config.AllowTruncated {
			err = refuseTruncated(l.name, l.head, l.file.size)
		}
		return l.file, l.file.size, err
	case k.format == "":
		return nil, 0, fmt.Errorf("the backing file %s is %s; %s", l.name, k.what, unpack)
	}
	return in.openImage(ctx, l, k, format)
}

// backingPath resolves the name of an image's backing file as QEMU does. A colon before any slash ends a protocol's
// name, and what follows it is not relative to the image.
func backingPath(image, name string) (string, error) {
	protocol, path, found := strings.Cut(name, ":")
	switch {
	case filepath.IsAbs(name):
		return name, nil
	case !found || strings.Contains(protocol, "/"):
		dir, _ := filepath.Split(image) // filepath.Join would resolve ".." as text, which is wrong after a symbolic link.
		return dir + name, nil
	case protocol == "file" || protocol == "host_device":
		return path, nil
	}
	return "", fmt.Errorf("%s reaches another file through QEMU's protocol %.20q, and only files can be followed; %s", image, protocol, convert)
}
