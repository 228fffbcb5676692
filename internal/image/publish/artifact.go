package publish

import (
	"context"
	"fmt"
	"slices"
	"strings"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

// isArtifact reports whether a manifest's layers are plain files, as `oras push` stores them, and not the tar archives
// of a container's file system. That tool gives a file the type of a tar layer by default, but also a title.
func (m manifest) isArtifact() bool {
	isContainer := slices.Contains(configTypes, m.Config.MediaType)
	return slices.ContainsFunc(m.Layers, func(part oci.Descriptor) bool {
		isTarLayer := part.MediaType == "" || strings.Contains(part.MediaType, ".image.") && strings.Contains(part.MediaType, ".tar")
		return !isTarLayer || !isContainer && titleOf(part) != ""
	})
}

func titleOf(part oci.Descriptor) string { return part.Annotations[oci.AnnotationTitle] }

// openArtifact returns an artifact's only file, or else its only one that is named as a disk.
func (in *input) openArtifact(ctx context.Context, from *repository, image manifest) (*layer, error) {
	files := image.Layers
	if len(files) > 1 {
		files = slices.DeleteFunc(slices.Clone(files), func(part oci.Descriptor) bool { return !isNamedAsDisk(titleOf(part)) })
	}
	if len(files) != 1 {
		return nil, fmt.Errorf("it is an OCI artifact of %d files, of which %d are named as disks, and exactly one must be", len(image.Layers), len(files))
	}
	l := &layer{name: in.name, fileName: titleOf(files[0]), stream: from.blob(ctx, files[0].Digest)}
	if !isNamedAsDisk(l.fileName) {
		l.promise = fmt.Sprintf("is an OCI artifact of type %.80q", files[0].MediaType)
	}
	return l, nil
}
