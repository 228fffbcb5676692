package synth

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	specPrefix   = "gen:"
	layoutPrefix = "layout:"
)

// Source is an image to read: generated, or a file.
type Source interface {
	io.ReaderAt
	Size() int64
}

// SpecOf parses a reference of the form "gen:SPEC"; ok is false for the other forms.
func SpecOf(ref string) (spec Spec, ok bool, err error) {
	text, ok := strings.CutPrefix(ref, specPrefix)
	if !ok {
		return Spec{}, false, nil
	}
	spec, err = ParseSpec(text)
	if err != nil {
		err = fmt.Errorf("image %.80s: %w", ref, err)
	}
	return spec, true, err
}

// Generated reports whether ref names a generated image rather than a file.
func Generated(ref string) bool {
	return strings.HasPrefix(ref, specPrefix) || strings.HasPrefix(ref, layoutPrefix)
}

// Open takes "gen:SIZE[,seed=N][,release=N][,patch=N]", "layout:FILE" or the path of a raw image.
// An image file stays open until its Source is garbage.
func Open(ref string) (Source, error) {
	if spec, ok, err := SpecOf(ref); err != nil {
		return nil, err
	} else if ok {
		image, _ := spec.Build()
		return image, nil
	}
	path, isLayout := strings.CutPrefix(ref, layoutPrefix)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if isLayout {
		defer file.Close()
		image, err := FromLayout(file)
		if err != nil {
			return nil, fmt.Errorf("layout %s: %w", path, err)
		}
		return image, nil
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = file.ReadAt(make([]byte, 1), 0)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("image %s is empty or unreadable: %w", path, err)
	}
	return io.NewSectionReader(file, 0, size), nil
}

// Stream writes the whole image in order, producing it on all cores.
func Stream(ctx context.Context, w io.Writer, image Source) error {
	const chunk = 1 << 20
	workers := int64(runtime.GOMAXPROCS(0))
	turns := make([]chan struct{}, workers) // one token circles: whoever holds it writes
	for i := range turns {
		turns[i] = make(chan struct{}, 1)
	}
	turns[0] <- struct{}{}
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workers {
		group.Go(func() error {
			buf := make([]byte, chunk)
			for off := worker * chunk; off < image.Size(); off += workers * chunk {
				part := buf[:min(chunk, image.Size()-off)]
				if n, err := image.ReadAt(part, off); n < len(part) {
					return err
				}
				select {
				case <-turns[worker]:
				case <-ctx.Done():
					return ctx.Err()
				}
				if _, err := w.Write(part); err != nil {
					return err
				}
				turns[(worker+1)%workers] <- struct{}{}
			}
			return nil
		})
	}
	return group.Wait()
}
