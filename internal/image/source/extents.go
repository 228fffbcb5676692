package source

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"

	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/streams"
)

// maxArchivedParts bounds the scratch files. VMware splits a disk of 2 TiB into a few more than 1,024 extents.
const maxArchivedParts = 1100

// extentName matches what VMware, VirtualBox and QEMU call an extent, which may come before its descriptor.
var extentName = lazy.Regexp(`(?i)-(flat|[fs]\d{3,4})\.vmdk$`)

// An extentGatherer makes one file of an archive's VMDK descriptor and its extents, so that the choice of a disk treats them as any other.
// It saves them as they pass, and gives them out once the archive has ended.
type extentGatherer struct {
	in     *Input
	source archiveReader
	chosen bool // A disk has been found, so any further part only has to be seen.
	ended  bool

	held     []*layer // by their memberPath, which is their fileName
	named    []string // by the descriptors so far
	saving   io.Reader
	unpacked io.Reader // reads saving, under one bound for all the parts
}

func (in *Input) gatherExtents(source archiveReader) *extentGatherer {
	g := &extentGatherer{in: in, source: source}
	g.unpacked = in.growth.bound(streams.ReaderFunc(func(p []byte) (int, error) { return g.saving.Read(p) }))
	return g
}

// files returns the archive's files. An extent that no descriptor names stays a file of its own.
func (g *extentGatherer) files(ctx context.Context) archiveReader {
	var rest []archivedFile
	return func() (archivedFile, error) {
		for !g.ended {
			file, err := g.source()
			if streams.Failed(err) {
				return file, err
			} else if err != nil {
				g.ended, rest = true, g.joined()
			} else if held, err := g.hold(ctx, &file); !held || err != nil {
				return file, err
			}
		}
		if len(rest) == 0 {
			return archivedFile{}, io.EOF
		}
		file := rest[0]
		rest = rest[1:]
		return file, nil
	}
}

// hold saves a file if it is a descriptor or an extent.
func (g *extentGatherer) hold(ctx context.Context, file *archivedFile) (held bool, err error) {
	part := &layer{name: printable(file.name), fileName: memberPath(file.name)}
	named := slices.Contains(g.named, part.fileName)
	if g.chosen || isAttributes(file.name) || g.find(part.fileName) != nil || !named && extensionOf(file.name) != ".vmdk" {
		return false, nil
	}
	part.head, file.content, err = peek(file.content)
	// A descriptor may have an extent's name too, such as win-s2019.vmdk, but it is short.
	isExtent := named || extentName().MatchString(part.fileName) && (len(part.head) == headBytes || !isDescriptorFile(part.head))
	if err != nil || len(part.head) == 0 || !isExtent && !isDescriptorFile(part.head) {
		return false, err
	} else if len(g.held) == maxArchivedParts {
		return false, fmt.Errorf("it has more than %d VMDK files: %s", maxArchivedParts, unpack)
	}
	if !isExtent { // A guest can write a descriptor into an extent.
		part.extents = map[string]*layer{}
		for _, name := range vmdkDescriptor(part.head).extentNames() {
			part.extents[name], g.named = nil, append(g.named, part.beside(name))
		}
	}
	if _, stated := statedSize(part.head); stated > 0 {
		g.in.growth.expect(part.head)
	}
	g.saving, g.held = file.content, append(g.held, part)
	part.file, err = g.in.spool(ctx, part.name, g.unpacked)
	return true, err
}

func isDescriptorFile(head []byte) bool { return !has(head, 0, vmdkMagic) && isVMDKDescriptor(head) }

// beside returns the path in the archive of a file that a descriptor names.
func (l *layer) beside(name string) string { return memberPath(path.Dir(l.fileName), name) }

func (g *extentGatherer) find(name string) *layer {
	if at := slices.IndexFunc(g.held, func(part *layer) bool { return part.fileName == name }); at >= 0 {
		return g.held[at]
	}
	return nil
}

func (g *extentGatherer) joined() (files []archivedFile) {
	for _, part := range g.held {
		file := archivedFile{name: part.fileName, size: part.file.size, content: part.reader(), extents: part.extents}
		for name := range part.extents {
			if extent := g.find(part.beside(name)); extent != nil && extent.extents == nil {
				file.extents[name], file.size = extent, file.size+extent.file.size
			}
		}
		if part.extents != nil || !slices.Contains(g.named, part.fileName) {
			files = append(files, file)
		}
	}
	return files
}

// openExtent looks for an archived descriptor's extent only in its archive.
func (in *Input) openExtent(ctx context.Context, descriptor *layer, name string) (*layer, error) {
	if descriptor.extents == nil {
		return in.follow(ctx, descriptor, "VMDK extent", name)
	} else if extent := descriptor.extents[name]; extent != nil {
		return extent, nil
	}
	return nil, fmt.Errorf("%s has the VMDK extent %q, which is not in the archive, and is never followed out of it", descriptor.name, WithoutSecrets(name))
}
