package source

import (
	"cmp"
	"context"
	"fmt"

	"swarmboot/internal/image/source/remote"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

// openArtifact returns an artifact's only file, or else its only disk.
func (in *Input) openArtifact(ctx context.Context, from *remote.Repository, image remote.Manifest) (*layer, error) {
	files := image.Layers
	if len(files) > 1 {
		disk, err := in.onlyDisk(ctx, readArtifact(ctx, from, files), "an OCI artifact", "")
		return &layer{name: in.Name, fileName: disk.name, stream: disk.content, extents: disk.extents}, err
	}
	l := &layer{name: in.Name, fileName: remote.TitleOf(files[0]), stream: from.Blob(ctx, files[0])}
	if !isNamedAsDisk(l.fileName) {
		l.promise = fmt.Sprintf("is an OCI artifact of type %.80q", files[0].MediaType)
	}
	return l, nil
}

// readArtifact downloads no more of each file than is read.
func readArtifact(ctx context.Context, from *remote.Repository, parts []oci.Descriptor) archiveReader {
	return readInTurn(ctx, parts, func(reading context.Context, part oci.Descriptor) (archivedFile, error) {
		return archivedFile{name: cmp.Or(remote.TitleOf(part), part.Digest.String()), size: part.Size, content: from.Blob(reading, part)}, nil
	})
}
