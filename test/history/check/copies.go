package check

import (
	"maps"
	"slices"
	"strings"
)

// Files are an image's parts by their names, and its disk under "".
type Files map[string]File

// File has the hashes of some of a file's blocks, by their numbers. The last block may be short.
type File struct {
	Size   int64
	Blocks map[int]string
}

// Zeros stands for the hash of a block that has nothing else.
const Zeros = "zeros"

// A Copy is one reading of an image with parts, by an export or through a job's shared files. The image was live, or the job stood on it.
type Copy struct {
	Span
	By            string
	Image, Digest string // as the reader was told them
	Files         Files  // all that it was shown, with the blocks that it read
	Failure       string
	Old           bool // a program that knows nothing of parts had to answer
}

// hasParts is in the refusal that an old program gets.
const hasParts = "has parts"

// copied checks that a reader got exactly the files that were published under its digest, or was refused if it could not have them all.
func (c *checker) copied(got Copy) {
	switch {
	case got.Old && (len(got.Files) > 0 || !strings.Contains(got.Failure, hasParts)):
		c.violate(RightBytes, "%s at %v was not refused %s for its parts: it got %d files, and %q", got.By, got.Span, got.Image, len(got.Files), got.Failure)
	case got.Old:
		c.Judged["images with parts refused to old programs"]++
	case got.Failure != "":
		c.violate(KeptImages, "%s at %v could not read %s: %s", got.By, got.Span, got.Image, got.Failure)
	default:
		c.copiedFiles(got)
		c.countCopy(got)
	}
}

func (c *checker) copiedFiles(got Copy) {
	if !slices.ContainsFunc(c.Commands, func(cmd Command) bool { return cmd.binds() && cmd.Name == got.Image && cmd.Digest == got.Digest }) {
		c.violate(FixedNames, "%s at %v got %s with the digest %s, which no publish gave it", got.By, got.Span, got.Image, got.Digest)
	}
	want := c.Published[got.Image]
	if names, wanted := slices.Sorted(maps.Keys(got.Files)), slices.Sorted(maps.Keys(want)); !slices.Equal(names, wanted) {
		c.violate(RightBytes, "%s at %v got the files %q of %s, which has %q", got.By, got.Span, names, got.Image, wanted)
		return
	}
	for name, file := range got.Files {
		if file.Size != want[name].Size {
			c.violate(RightBytes, "%s at %v got %d bytes as %q of %s, which has %d", got.By, got.Span, file.Size, name, got.Image, want[name].Size)
		}
		for n, hash := range file.Blocks {
			if hash != want[name].Blocks[n] {
				c.violate(RightBytes, "%s at %v got %s as block %d of %q in %s", got.By, got.Span, c.describeBlock(hash), n, name, got.Image)
			} else if name != "" {
				c.Judged["blocks of parts"]++
			}
		}
	}
}

func (c *checker) describeBlock(hash string) string {
	if hash == Zeros {
		return Zeros
	}
	for image, files := range c.Published {
		for name, file := range files {
			if slices.Contains(slices.Collect(maps.Values(file.Blocks)), hash) {
				return "another block of " + image + " " + name
			}
		}
	}
	return "other bytes"
}

// countCopy counts what a copy has met.
func (c *checker) countCopy(got Copy) {
	for _, fault := range c.faultsIn(got.Span) {
		c.Judged["copies of parts that met the fault: "+fault.Kind]++
	}
	if c.Restore != nil && got.Start > c.Restore.At {
		c.Judged["copies of parts after a restore"]++
	}
	if slices.ContainsFunc(c.Commands, func(cmd Command) bool { return cmd.removes(got.Image) && cmd.End < got.Start }) {
		c.Judged["copies of a removed image's parts"]++
	}
}
