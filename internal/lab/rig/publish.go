package rig

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/synth"
)

// Publish puts an image (a file, or any form that synth.Open takes) in every origin's store,
// and returns its digest. The stores share hard links.
func (r *Rig) Publish(ctx context.Context, name, image string, flags ...string) (digest string, err error) {
	first := r.Origins[0]
	digest, err = first.publish(ctx, name, image, append([]string{"--store", first.Data}, flags...))
	for _, other := range r.Origins[1:] {
		if err == nil {
			err = linkStore(first.Data, other.Data)
		}
	}
	return digest, err
}

// Upload is Publish to the running origins, over their links.
func (r *Rig) Upload(ctx context.Context, name, image string, flags ...string) (digest string, err error) {
	return r.publisher.publish(ctx, name, image, append([]string{"--to", r.Origins.Addrs(), "--key", r.Key}, flags...))
}

func (m *Machine) publish(ctx context.Context, name, image string, flags []string) (digest string, err error) {
	var input io.Reader
	if synth.Generated(image) {
		source, err := synth.Open(image)
		if err != nil {
			return "", err
		}
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(synth.Stream(ctx, writer, source)) }()
		image, input = "-", reader
		flags = append([]string{"--size", strconv.FormatInt(source.Size(), 10)}, flags...)
	}
	cmd := m.Command(ctx, slices.Concat([]string{"publish", "--name", name}, flags, []string{"--", image})...)
	cmd.Stdin = input
	out, err := probe.Output(cmd)
	return out[strings.LastIndexByte(out, '\n')+1:], err
}

// linkStore adds the files that to lacks, the largest first, so that packs precede their records.
func linkStore(from, to string) error {
	var paths []string
	sizes := map[string]int64{}
	err := fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case path == "profiles" || path == "reserve": // each origin keeps its own
			return fs.SkipDir
		case !entry.IsDir() && filepath.Dir(path) == ".": // and its own catalogue
			return nil
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(to, path), 0o755)
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			paths, sizes[path] = append(paths, path), info.Size()
		}
		return nil
	})
	slices.SortFunc(paths, func(a, b string) int { return int(sizes[b] - sizes[a]) })
	for _, path := range paths {
		if linkErr := os.Link(filepath.Join(from, path), filepath.Join(to, path)); !errors.Is(linkErr, fs.ErrExist) {
			err = errors.Join(err, linkErr)
		}
	}
	return err
}
