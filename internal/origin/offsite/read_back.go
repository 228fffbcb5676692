package offsite

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"swarmboot/internal/platform/vfs"
)

// OpenFile lets the store's own check read the packs from the bucket.
func (a *attempt) OpenFile(name string, flag int, perm fs.FileMode) (vfs.File, error) {
	opened, err := a.FS.OpenFile(name, flag, perm)
	f, isPack := a.pack(filepath.Base(name))
	if err != nil || !isPack || filepath.Dir(name) != filepath.Join(a.scratch, packsDir) {
		return opened, err
	}
	p := &remotePack{File: opened, attempt: a, file: f}
	if a.vouched[f.Object] {
		p.original, _ = os.Open(filepath.Join(a.store, f.Path)) // without it, the bucket is read
	}
	return p, nil
}

// A remotePack is the empty file that stands in for a pack, with the content of its object.
type remotePack struct {
	vfs.File
	attempt *attempt
	file    file
	// original spares requests for the table and the index pages of a pack that is vouched for. gc may empty it at any time.
	original *os.File
}

func (p *remotePack) TryReadAt([]byte, int64) bool { return false }

// ReadAt ends the whole attempt if it cannot reach the object, since the check would take that for damage.
func (p *remotePack) ReadAt(buf []byte, offset int64) (int, error) {
	a, wanted := p.attempt, buf[:max(0, min(int64(len(buf)), p.file.Size-offset))]
	a.yield(a.ctx)
	if n, _ := p.original.ReadAt(wanted, offset); n < len(wanted) { // a nil file reads nothing
		n, err := a.folder.Read(a.ctx, &filler{wanted}, p.file.Object, offset, int64(len(wanted)))
		if isLoss(err) {
			return int(n), io.EOF
		} else if err != nil {
			a.fail(err)
			return int(n), err
		}
	}
	if len(wanted) < len(buf) {
		return len(wanted), io.EOF
	}
	return len(buf), nil
}

// A filler writes into a slice. A bytes.Buffer would move to another before its last read.
type filler struct{ rest []byte }

func (f *filler) Write(p []byte) (int, error) {
	n := copy(f.rest, p)
	f.rest = f.rest[n:]
	return n, nil
}

func (p *remotePack) Close() error {
	if p.original != nil {
		return errors.Join(p.original.Close(), p.File.Close())
	}
	return p.File.Close()
}
