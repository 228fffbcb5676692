package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"swarmboot/internal/platform/streams"
)

const (
	// maxCompanions bounds the files that may come with a disk, such as a licence, a kernel or a VM's description.
	// An archive with more is a tree of files, even if one of them is a disk.
	maxCompanions = 32
	// smallCompanion is more than a licence takes, which may well be larger than a packed, empty disk.
	smallCompanion = 1 << 20
)

// onlyDisk is the one rule by which a disk is chosen from a tar or zip archive, an OVA, a box or an OCI artifact, which what says.
// The disk's content ends cleanly only if no other file can be the disk, and none is missing or fails its checksum.
func (in *Input) onlyDisk(ctx context.Context, next archiveReader, what, fileName string) (archivedFile, error) {
	claims := newAppliance(&in.growth, fileName)
	extents := in.gatherExtents(claims.watch(func() (archivedFile, error) {
		file, err := next()
		if errors.Is(err, errUnclosedTar) && (in.growth.vouchedFor || len(claims.listed) > 0) { // These show what is missing.
			err = io.EOF
		}
		return file, err
	}))
	search := &diskSearch{next: extents.files(ctx)}
	disk, err := search.nextDisk(ctx)
	extents.chosen = true
	if err != nil {
		return disk, err
	} else if disk.content == nil {
		return disk, fmt.Errorf("it is %s with no disk image in it; a disk has a partition table, a file system, an image's header, or a name such as disk.raw", what)
	}
	disk.content = io.MultiReader(disk.content, streams.ReaderFunc(func([]byte) (int, error) {
		other, err := search.rival(ctx, disk)
		switch {
		case err != nil:
			return 0, err
		case other.link != "":
			return 0, fmt.Errorf("it is %s with both %s and %s in it, which is no plain file and may stand for the disk: %s", what, printable(disk.name), printable(other.name), unpack)
		case other.content != nil:
			return 0, fmt.Errorf("it is %s with both %s and %s in it, and only one disk can be published: %s", what, printable(disk.name), printable(other.name), unpack)
		}
		return 0, cmp.Or(claims.check(), io.EOF)
	}))
	return disk, nil
}

// A diskSearch tells an archive's disks from their companions. A file that might be a disk counts as one, whether or
// not it can be read here. Otherwise a small disk beside it, such as cloud-init's, would be published in its place.
type diskSearch struct {
	next       archiveReader
	companions []archivedFile
}

// nextDisk returns a file with nil content after the last disk.
func (s *diskSearch) nextDisk(ctx context.Context) (archivedFile, error) {
	for len(s.companions) <= maxCompanions {
		file, err := s.next()
		if streams.Failed(err) {
			return file, err
		} else if file.content == nil {
			return file, nil
		}
		var head []byte
		head, file.content, err = peek(file.content)
		if err == nil {
			file.isState, err = isMachineState(&file, head)
		}
		if err != nil || !file.isState && mayBeDisk(ctx, file.name, head) {
			return file, err
		}
		s.companions = append(s.companions, file)
	}
	return archivedFile{}, fmt.Errorf("it is an archive of more than %d files, and not of one disk; make a disk image of those files, or unpack the one among them", maxCompanions)
}

// rival reads the rest of the archive, and returns another file that may be the disk. Its content is nil if there is none.
func (s *diskSearch) rival(ctx context.Context, disk archivedFile) (archivedFile, error) {
	other, err := s.nextDisk(ctx)
	if err != nil || other.content != nil {
		return other, err
	}
	for _, file := range s.companions {
		target, inside := s.resolve(memberPath(file.name))
		if file.isState && file.link == "" || isBootFile(file.name) || target == memberPath(disk.name) || file.link != "" && s.isFolder(target, disk) {
			continue
		}
		// A large file may be a disk of a kind that nothing here knows. An empty one, or a link, may be what is left of the disk.
		if file.size > max(disk.size, smallCompanion) || !inside || isNamedAsDisk(file.name) {
			return file, nil
		}
	}
	return other, nil
}

// isFolder reports whether the disk or a companion lies under a path.
func (s *diskSearch) isFolder(name string, disk archivedFile) bool {
	holds := func(file archivedFile) bool { return strings.HasPrefix(memberPath(file.name), name+"/") }
	return name == "." || holds(disk) || slices.ContainsFunc(s.companions, holds)
}

// resolve follows links, and reports whether they end at a companion.
func (s *diskSearch) resolve(name string) (target string, inside bool) {
	for range s.companions {
		at := slices.IndexFunc(s.companions, func(file archivedFile) bool { return memberPath(file.name) == name })
		if at < 0 || s.companions[at].link == "" {
			return name, at >= 0
		}
		name = s.companions[at].link
	}
	return name, false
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
		case k == nil:
			return startsLikeDisk(headOfBrotli(head))
		case k.matches == nil || k.advice == fetchDescribed: // The first is text.
			return false
		case k.decode == nil:
			return !whole || k.advice != decrypt // A short file of that kind is a signature.
		}
		unpacked, err := k.decode(ctx, bytes.NewReader(head), new(trailer))
		if err != nil {
			return true
		}
		head = make([]byte, headBytes)
		n, err := streams.Fill(unpacked, head)
		unpacked.Close()
		if n == 0 {
			return streams.Failed(err) // The packer's first block is longer than the head.
		}
		head = head[:n]
	}
	return true
}

// isAttributes knows the name under which macOS keeps another file's attributes.
func isAttributes(name string) bool { return strings.HasPrefix(path.Base(name), "._") }

// isNamedAsDisk looks past the extensions of packers.
func isNamedAsDisk(name string) bool {
	if isAttributes(name) {
		return false
	}
	extension := extensionOf(name)
	for _, k := range kinds {
		packer := k.decode != nil || k.advice == decompress
		if slices.Contains(k.extensions, extension) && (k.format != "" || packer && isNamedAsDisk(name[:len(name)-len(extension)])) {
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
