package source

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"swarmboot/internal/platform/streams"
)

type archiveType string

const (
	tarArchive archiveType = "tar"
	zipArchive archiveType = "zip"
)

type archivedFile struct {
	name    string
	size    int64
	content io.Reader
	link    string // If set, it is a link or a device, and has no content of its own. This is the path of what it stands for.

	isState bool              // see isMachineState
	extents map[string]*layer // as in a layer
}

// An archiveReader moves on to an archive's next file. After the last, it checks the archive's end and returns io.EOF.
type archiveReader func() (archivedFile, error)

// readInTurn opens the files of a list one by one. Each file's context ends when the next is asked for.
func readInTurn[T any](ctx context.Context, unread []T, open func(context.Context, T) (archivedFile, error)) archiveReader {
	stopLast := func() {}
	return func() (archivedFile, error) {
		stopLast()
		if len(unread) == 0 {
			return archivedFile{}, io.EOF
		}
		next := unread[0]
		reading, stop := context.WithCancel(ctx)
		unread, stopLast = unread[1:], stop
		return open(reading, next)
	}
}

var errUnclosedTar = errors.New("the tar archive lacks the mark of its end, so it may be truncated; if it is whole, give --sha256")

// memberPath gives all spellings of a path in an archive one form.
func memberPath(parts ...string) string { return path.Join("/", path.Join(parts...))[1:] }

// symbolicLink is a file that stands for another, which may be outside the archive.
func symbolicLink(name, target string) archivedFile {
	if !path.IsAbs(target) {
		target = path.Join(path.Dir(memberPath(name)), target)
	}
	return archivedFile{name: name, content: strings.NewReader(""), link: target}
}

// openArchive returns the only disk in an archive. Its stream ends cleanly only if no second disk follows.
func (in *Input) openArchive(ctx context.Context, l *layer, k *kind) (*layer, error) {
	var next archiveReader
	if k.archive == tarArchive {
		after := new(trailer)
		next = readTar(streams.ReadAhead(ctx, io.NopCloser(in.growth.count(l.reader()))), after)
		in.judgeTrailer(l, k, after)
	} else {
		if err := in.needFile(ctx, l); err != nil { // A zip archive lists its files at its end.
			return nil, err
		}
		next = readZip(ctx, l.file)
		in.growth.countAtOnce(l.file.size)
	}
	disk, err := in.onlyDisk(ctx, next, k.what, l.fileName)
	if err != nil {
		return nil, in.readError(err)
	}
	// An archive states each file's length, so what is known about the end of the layers around it no longer matters.
	return &layer{name: fmt.Sprintf("%s in %s", printable(disk.name), l.name), fileName: disk.name, stream: in.growth.bound(disk.content), extents: disk.extents}, nil
}

func readTar(source io.Reader, after *trailer) archiveReader {
	files := newTarReader(source)
	explain := func(err error) error { return explainTar("the tar archive is truncated or damaged", err) }
	content := streams.ReaderFunc(func(p []byte) (int, error) {
		n, err := files.Read(p)
		return n, explain(err)
	})
	return func() (archivedFile, error) {
		for {
			entry, err := files.Next()
			switch {
			case streams.Failed(err):
				return archivedFile{}, explain(err)
			case err != nil && !files.closed:
				return archivedFile{}, errUnclosedTar
			case err != nil:
				return archivedFile{}, finishTar(files.source, after)
			case isPlainFile(entry):
				return archivedFile{name: entry.Name, size: entry.Size, content: content}, nil
			case entry.Typeflag == tar.TypeLink:
				return archivedFile{name: entry.Name, content: content, link: memberPath(entry.Linkname)}, nil
			case entry.Typeflag == tar.TypeSymlink:
				return symbolicLink(entry.Name, entry.Linkname), nil
			case !slices.Contains([]byte{tar.TypeDir, 'D', 'V'}, entry.Typeflag): // The others are GNU's for a folder and a label.
				return symbolicLink(entry.Name, "/"), nil
			}
		}
	}
}

// finishTar reads what follows an archive, since the checks of the layers around it come at their very end.
func finishTar(rest io.Reader, after *trailer) error {
	err := after.readFrom(rest)
	if !streams.Failed(err) && after.nonZero {
		return errors.New("the tar archive has other data after its end")
	}
	return err
}

func isPlainFile(entry *tar.Header) bool {
	return entry.Typeflag == tar.TypeReg || entry.Typeflag == tar.TypeCont || entry.Typeflag == tar.TypeGNUSparse
}

// explainTar words the errors that mean a broken archive.
func explainTar(broken string, err error) error {
	if errors.Is(err, tar.ErrHeader) || err == io.ErrUnexpectedEOF { //nolint:errorlint // a download's failure may wrap it
		return errors.New(broken)
	}
	return err
}
