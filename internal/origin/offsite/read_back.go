package offsite

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"swarmboot/internal/platform/vfs"
)

// The check opens a pack for each turn of about aheadBytes, which it reads in several long reads. One request then serves them all.
const longRead, aheadBytes = 512 << 10, 4<<20 + 128<<10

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

	mu      sync.Mutex // guards the rest
	ahead   []byte
	aheadAt int64
}

func (p *remotePack) TryReadAt([]byte, int64) bool { return false }

func (p *remotePack) ReadAt(buf []byte, offset int64) (n int, err error) {
	wanted := buf[:max(0, min(int64(len(buf)), p.file.Size-offset))]
	p.attempt.yield(p.attempt.ctx)
	n, _ = p.original.ReadAt(wanted, offset) // a nil file reads nothing
	if n < len(wanted) {
		n = p.fromAhead(wanted, offset)
		var more int
		more, err = p.fetch(wanted[n:], offset+int64(n))
		n += more
	}
	if err == nil && n < len(buf) {
		err = io.EOF
	}
	return n, err
}

// fromAhead fills the start of buf from what the file's first long read has fetched.
func (p *remotePack) fromAhead(buf []byte, offset int64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ahead == nil && len(buf) >= longRead {
		ahead := make([]byte, min(aheadBytes, p.file.Size-offset))
		n, _ := p.fetch(ahead, offset) // the caller meets the same failure
		p.ahead, p.aheadAt = ahead[:n], offset
	}
	if offset < p.aheadAt || offset >= p.aheadAt+int64(len(p.ahead)) {
		return 0
	}
	return copy(buf, p.ahead[offset-p.aheadAt:])
}

// fetch ends the whole attempt if it cannot reach the object, since the check would take that for damage.
func (p *remotePack) fetch(buf []byte, offset int64) (int, error) {
	a := p.attempt
	n, err := a.folder.Read(a.ctx, &filler{buf}, p.file.Object, offset, int64(len(buf)))
	if isLoss(err) {
		return int(n), io.EOF
	} else if err != nil {
		a.fail(err)
	}
	return int(n), err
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
