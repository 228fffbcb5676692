package source

import (
	"context"
	"io/fs"
	"os"

	"swarmboot/internal/image/piece"
)

// Options name a source, and say what the user knows of it and allows.
type Options struct {
	// Path is a disk image, perhaps packed or in an archive: a file, a URL, a container disk, a block device or a pipe.
	// "-" is standard input.
	Path   string
	Format Format // by default, whichever is beyond doubt

	SHA256            *piece.Name // of the input file; nil = unchecked
	SHA512            *SHA512     // the same, if SHA256 is nil
	Size              int64       // of the disk; 0 = unchecked
	FollowBacking     bool        // read the files that an image names
	ownDataOnly       bool        // take zeros for a qcow2 overlay's backing file, to learn whether its own file is whole
	ForceRaw          bool        // accept a disk that starts or ends like an image, an archive or a packed file
	AllowTruncated    bool        // accept a disk that is shorter than its own tables say
	AllowLargeSectors bool        // accept a disk that is partitioned for sectors of 4 KiB

	// OpenBase, if set, supplies the image that takes the place of a qcow2 overlay's backing file.
	OpenBase func(context.Context) (Base, error)
	// Remark, if set, gets lines for the user about the source. It must be safe for concurrent use.
	Remark func(line string)
}

// Checksum returns the user's checksum as a record states it, or "" if there is none.
func (c *Options) Checksum() string { return c.checksum().String() }

// Repeatable reports whether the source could be read a second time. A pipe cannot.
func (c *Options) Repeatable() bool {
	if c.Path == "-" {
		return false
	}
	info, err := os.Stat(c.Path) // what is no file is a URL, or is refused by Open
	return err != nil || info.Mode().Type()&^fs.ModeDevice == 0
}
