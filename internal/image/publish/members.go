package publish

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
)

const (
	// maxCompanions bounds the files that may come with a disk, such as a licence, a kernel or a VM's description.
	// An archive with more is a tree of files, even if one of them is a disk.
	maxCompanions = 32
	// smallCompanion is more than a licence takes, which may well be larger than a packed, empty disk.
	smallCompanion = 1 << 20
)

// A diskSearch tells an archive's disks from their companions. A file that might be a disk counts as one, whether or
// not it can be read here. Otherwise a small disk beside it, such as cloud-init's, would be published in its place.
type diskSearch struct {
	next       archiveReader
	companions int
	largest    archivedFile // of the companions
}

// nextDisk returns a file with nil content after the last disk.
func (s *diskSearch) nextDisk(ctx context.Context) (archivedFile, error) {
	for ; s.companions <= maxCompanions; s.companions++ {
		file, err := s.next()
		if failed(err) {
			return file, err
		} else if file.content == nil {
			return file, nil
		}
		var head []byte
		head, file.content, err = peek(file.content)
		if err != nil || mayBeDisk(ctx, file.name, head) {
			return file, err
		}
		if file.size > s.largest.size {
			s.largest = file
		}
	}
	return archivedFile{}, fmt.Errorf("it is an archive of more than %d files, and not of one disk; make a disk image of those files, or unpack the one among them", maxCompanions)
}

// rival reads the rest of the archive, and returns another file that may be the disk. Its content is nil if there is none.
func (s *diskSearch) rival(ctx context.Context, disk archivedFile) (archivedFile, error) {
	other, err := s.nextDisk(ctx)
	if err == nil && other.content == nil && s.largest.size > max(disk.size, smallCompanion) && !isBootFile(s.largest.name) {
		return s.largest, nil // It may be a disk of a kind that nothing here knows.
	}
	return other, err
}

// isBootFile knows the names of a kernel and its initial RAM disk, which are often packed, and named .img.
func isBootFile(name string) bool {
	return slices.ContainsFunc([]string{"initrd", "initramfs", "vmlinu"}, func(part string) bool { return strings.Contains(path.Base(name), part) })
}

// mayBeDisk judges an archive's file. zip names a file "-" if it came from a pipe.
func mayBeDisk(ctx context.Context, name string, head []byte) bool {
	if len(head) == 0 {
		return false
	}
	return startsLikeDisk(head) || !isBootFile(name) && (isNamedAsDisk(name) || name == "-" || mayHoldDisk(ctx, head))
}

// mayHoldDisk looks into a packed file, as far as its head goes, and gives other containers the benefit of the doubt.
func mayHoldDisk(ctx context.Context, head []byte) bool {
	for range maxLayers {
		k, whole := identify(head, nil, -1), len(head) < headBytes
		switch {
		case startsLikeDisk(head):
			return true
		case k == nil || k.matches == nil || k.advice == fetchDescribed: // The second is text.
			return false
		case k.decode == nil:
			return !whole || k.advice != decrypt // A short file of that kind is a signature.
		}
		unpacked, err := k.decode(ctx, bytes.NewReader(head), new(trailer))
		if err != nil {
			return true
		}
		head = make([]byte, headBytes)
		n, err := fill(unpacked, head)
		unpacked.Close()
		if n == 0 {
			return failed(err) // The packer's first block is longer than the head.
		}
		head = head[:n]
	}
	return true
}

// isNamedAsDisk looks past the extensions of packers. A name that starts with "._" is macOS's for a file's attributes.
func isNamedAsDisk(name string) bool {
	if strings.HasPrefix(path.Base(name), "._") {
		return false
	}
	extension := extensionOf(name)
	for _, k := range kinds {
		if slices.Contains(k.extensions, extension) && (k.format != "" || k.decode != nil && isNamedAsDisk(name[:len(name)-len(extension)])) {
			return true
		}
	}
	return slices.Contains(rawExtensions, extension)
}

func startsLikeDisk(head []byte) bool {
	_, stated := statedSize(head)
	k := identify(head, nil, -1)
	return stated > 0 || k != nil && k.format != ""
}
