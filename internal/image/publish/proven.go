package publish

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/opencontainers/go-digest"
)

// useProven takes a file that arrives in order, from a source that fails if it is cut short.
func (in *input) useProven(ctx context.Context, c Config, source io.Reader) error {
	head, source, err := peek(source)
	if err != nil {
		return in.readError(err)
	}
	p, err := choosePacker(in.name, head, c.Format)
	if err != nil {
		return err
	} else if p != nil {
		return in.usePacked(ctx, c, p, source)
	}
	return in.useUnpacked(ctx, c, source)
}

func (in *input) usePacked(ctx context.Context, c Config, p *packer, source io.Reader) error {
	if c.SHA256 != nil { // it is the packed file's
		source = verified(source, digest.NewDigestFromBytes(digest.SHA256, c.SHA256[:]), "the packed file")
		c.SHA256 = nil
	}
	unpacked, err := in.unpack(ctx, p, source)
	if err != nil {
		return in.readError(err)
	}
	in.origin, in.name, in.remote = in.name, unpackedName(in.name), true
	return in.useUnpacked(ctx, c, unpacked)
}

// useUnpacked publishes a raw image as it arrives. A qcow2 image is not in the disk's order, so it is saved first.
func (in *input) useUnpacked(ctx context.Context, c Config, source io.Reader) error {
	head, source, err := peek(source)
	if err != nil {
		return in.readError(err)
	}
	in.growth.expect(c.Size, head)
	if c.Format == Raw || c.Format == "" && !isQcow2(head) {
		c.Stream = source
		return in.openStream(ctx, c, source)
	}
	raw, err := in.save(source)
	if err != nil {
		return err
	}
	return in.useFile(ctx, raw, c)
}

// peek returns a source's head, and a reader of the whole.
func peek(source io.Reader) (head []byte, whole io.Reader, err error) {
	buffered := bufio.NewReaderSize(source, headBytes)
	head, err = buffered.Peek(headBytes)
	if failed(err) {
		return nil, nil, err
	}
	return bytes.Clone(head), buffered, nil
}

// verified makes a source fail at its end unless it has a digest, which must be valid.
func verified(source io.Reader, want digest.Digest, what string) io.Reader {
	digester := want.Algorithm().Digester()
	return readerFunc(func(p []byte) (int, error) {
		n, err := source.Read(p)
		digester.Hash().Write(p[:n])
		if err == io.EOF && digester.Digest() != want {
			return 0, fmt.Errorf("%s has the checksum %s, not %s", what, digester.Digest(), want)
		}
		return n, err
	})
}

// save copies a source to a sparse file that has no name, so that none is ever left behind.
func (in *input) save(source io.Reader) (*rawFile, error) {
	file, err := os.CreateTemp("", "swarmboot-*")
	if err != nil {
		return nil, in.scratchError(err)
	}
	in.files = append(in.files, file)
	if err := os.Remove(file.Name()); err != nil {
		return nil, in.scratchError(err)
	}
	raw, buffer := &rawFile{file: file, holes: file, name: in.name}, make([]byte, chunkBytes)
	for ended := false; !ended; {
		n, err := fill(source, buffer)
		if failed(err) {
			return nil, in.readError(err)
		}
		ended = err != nil
		if bytes.Count(buffer[:n], []byte{0}) < n {
			if _, err := file.WriteAt(buffer[:n], raw.size); err != nil {
				return nil, in.scratchError(err)
			}
		}
		raw.size += int64(n)
	}
	if err := file.Truncate(raw.size); err != nil {
		return nil, in.scratchError(err)
	}
	return raw, nil
}

func (in *input) scratchError(err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); ok { // its path is of no use to anyone
		err = failure.Err
	}
	return fmt.Errorf("saving %s in %s: %w; set TMPDIR to a folder with room for the qcow2 file", in.name, os.TempDir(), err)
}
