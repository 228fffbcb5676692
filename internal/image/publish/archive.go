package publish

import (
	"archive/tar"
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"
)

type archiveType string

const (
	tarArchive archiveType = "tar"
	zipArchive archiveType = "zip"
)

// maxCompanions bounds the files that may come with a disk, such as a licence, a kernel or a VM's description.
// An archive with more is a tree of files, even if one of them is a disk.
const maxCompanions = 32

// An archiveReader moves on to an archive's next plain file. After the last, it checks the archive's end and returns io.EOF.
type archiveReader func() (name string, content io.Reader, err error)

// openArchive returns the only disk in an archive. Its stream ends cleanly only if no second disk follows.
func (in *input) openArchive(ctx context.Context, l *layer, k *kind) (*layer, error) {
	var next archiveReader
	if k.archive == tarArchive {
		after := new(trailer)
		next = readTar(readAhead(ctx, io.NopCloser(in.growth.count(l.reader()))), after)
		in.judgeTrailer(l, k, after)
	} else {
		if err := in.needFile(ctx, l); err != nil { // A zip archive lists its files at its end.
			return nil, err
		}
		next = readZip(l.file)
		in.growth.countAtOnce(l.file.size)
	}
	search := &diskSearch{next: next}
	name, content, err := search.nextDisk()
	if err == nil && content == nil {
		err = fmt.Errorf("it is %s with no disk image in it; a disk has a partition table, a file system, an image's header, or a name such as disk.raw", k.what)
	}
	if err != nil {
		return nil, in.readError(err)
	}
	whole := io.MultiReader(content, readerFunc(func([]byte) (int, error) {
		other, more, err := search.nextDisk()
		if err != nil {
			return 0, err
		} else if more != nil {
			return 0, fmt.Errorf("it is %s with both %s and %s in it, and only one disk can be published: %s", k.what, printable(name), printable(other), unpack)
		}
		return 0, io.EOF
	}))
	// An archive states each file's length, so what is known about the end of the layers around it no longer matters.
	return &layer{name: fmt.Sprintf("%s in %s", printable(name), l.name), fileName: name, stream: in.growth.bound(whole)}, nil
}

type diskSearch struct {
	next       archiveReader
	companions int
}

// nextDisk returns nil content after the last disk.
func (s *diskSearch) nextDisk() (name string, content io.Reader, err error) {
	for ; s.companions <= maxCompanions; s.companions++ {
		name, content, err = s.next()
		if failed(err) {
			return "", nil, err
		} else if content == nil {
			return "", nil, nil
		}
		head, content, err := peek(content)
		if err != nil {
			return "", nil, err
		}
		if len(head) > 0 && (isNamedAsDisk(name) || startsLikeDisk(head)) {
			return name, content, nil
		}
	}
	return "", nil, fmt.Errorf("it is an archive of more than %d files, and not of one disk; make a disk image of those files, or unpack the one among them", maxCompanions)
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

func readTar(source io.Reader, after *trailer) archiveReader {
	files := tar.NewReader(source)
	explain := func(err error) error { return explainTar("the tar archive is truncated or damaged", err) }
	content := readerFunc(func(p []byte) (int, error) {
		n, err := files.Read(p)
		return n, explain(err)
	})
	return func() (string, io.Reader, error) {
		for {
			entry, err := files.Next()
			switch {
			case failed(err):
				return "", nil, explain(err)
			case err != nil:
				return "", nil, finishTar(source, after)
			case isPlainFile(entry):
				return entry.Name, content, nil
			}
		}
	}
}

// finishTar reads what follows an archive, since the checks of the layers around it come at their very end.
func finishTar(rest io.Reader, after *trailer) error {
	err := after.readFrom(rest)
	if !failed(err) && after.nonZero {
		return errors.New("the tar archive has other data after its end")
	}
	return err
}

func isPlainFile(entry *tar.Header) bool {
	return entry.Typeflag == tar.TypeReg || entry.Typeflag == tar.TypeGNUSparse
}

// explainTar words the errors that mean a broken archive.
func explainTar(broken string, err error) error {
	if errors.Is(err, tar.ErrHeader) || err == io.ErrUnexpectedEOF { //nolint:errorlint // a download's failure may wrap it
		return errors.New(broken)
	}
	return err
}

func readZip(file *rawFile) archiveReader {
	const encrypted = 1 // a file's flag
	explain := func(err error) error {
		if !failed(err) {
			return err
		}
		return fmt.Errorf("the zip archive is truncated or damaged: %w", err)
	}
	archive, err := zip.NewReader(file.section(), file.size)
	if err != nil {
		return func() (string, io.Reader, error) { return "", nil, explain(fmt.Errorf("%w", err)) }
	}
	archive.RegisterDecompressor(zip.Deflate, flate.NewReader) // It is faster than the standard library's.
	unread := slices.DeleteFunc(archive.File, func(f *zip.File) bool { return !f.Mode().IsRegular() && f.Name != "-" })
	return func() (string, io.Reader, error) {
		if len(unread) == 0 {
			return "", nil, io.EOF
		}
		entry := unread[0]
		unread = unread[1:]
		content, err := entry.Open()
		if entry.Flags&encrypted != 0 || errors.Is(err, zip.ErrAlgorithm) {
			return "", nil, fmt.Errorf("%s in the zip archive is encrypted, or packed by another method than deflate: %s", printable(entry.Name), unpack)
		} else if err != nil {
			return "", nil, explain(fmt.Errorf("%s: %w", printable(entry.Name), err))
		}
		return entry.Name, readerFunc(func(p []byte) (int, error) {
			n, err := content.Read(p)
			return n, explain(err)
		}), nil
	}
}
