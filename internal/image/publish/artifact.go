package publish

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

// isArtifact reports whether a manifest's layers are plain files, as `oras push` stores them, and not the tar archives
// of a container's file system. That tool gives a file the type of a tar layer by default, but also a title.
func (m manifest) isArtifact() bool {
	isContainer := m.ArtifactType == "" && slices.Contains(configTypes, m.Config.MediaType)
	return slices.ContainsFunc(m.Layers, func(part oci.Descriptor) bool {
		isTarLayer := part.MediaType == "" || strings.Contains(part.MediaType, ".image.") && strings.Contains(part.MediaType, ".tar")
		return !isTarLayer || !isContainer && titleOf(part) != ""
	})
}

func titleOf(part oci.Descriptor) string { return part.Annotations[oci.AnnotationTitle] }

// openArtifact returns an artifact's only file, or else its only disk.
func (in *input) openArtifact(ctx context.Context, from *repository, image manifest) (*layer, error) {
	files := image.Layers
	if len(files) > 1 {
		disk, err := in.onlyDisk(ctx, readArtifact(ctx, from, files), "an OCI artifact", "")
		return &layer{name: in.name, fileName: disk.name, stream: disk.content, extents: disk.extents}, err
	}
	l := &layer{name: in.name, fileName: titleOf(files[0]), stream: from.blob(ctx, files[0].Digest)}
	if !isNamedAsDisk(l.fileName) {
		l.promise = fmt.Sprintf("is an OCI artifact of type %.80q", files[0].MediaType)
	}
	return l, nil
}

// readArtifact downloads no more of each file than is read.
func readArtifact(ctx context.Context, from *repository, parts []oci.Descriptor) archiveReader {
	return readInTurn(ctx, parts, func(reading context.Context, part oci.Descriptor) (archivedFile, error) {
		return archivedFile{name: cmp.Or(titleOf(part), part.Digest.String()), size: part.Size, content: from.blob(reading, part.Digest)}, nil
	})
}
