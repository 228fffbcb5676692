package diskfile

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// attributes are what stat shows of a file.
type attributes struct {
	table *os.File // a copy in memory, for the server's successor

	mu sync.Mutex
	fuse.Attr
}

// loadAttributes returns what the file's last server left in the table, or else the attributes of a new file.
func loadAttributes(f File, table *os.File) (*attributes, error) {
	a := &attributes{table: table}
	if _, err := table.ReadAt(bytesOf(&a.Attr), 0); !errors.Is(err, io.EOF) {
		return a, err
	}
	// The file takes no room of its own. cp and tar look for holes only in a file with fewer blocks than its size needs,
	// and some versions of tar take one with no blocks for all zeros.
	a.Attr = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Size: uint64(f.Size), Blocks: 1, Blksize: 4096, Nlink: 1, Mode: syscall.S_IFREG | 0o600, Owner: *fuse.CurrentOwner()}
	if f.UID >= 0 {
		a.Uid = uint32(f.UID)
	}
	if f.GID >= 0 {
		a.Gid, a.Mode = uint32(f.GID), a.Mode|0o060
	}
	if f.ReadOnly {
		a.Mode &^= 0o222
	}
	now := time.Now()
	a.SetTimes(&now, &now, &now)
	return a, a.save()
}

// save needs a.mu, once the attributes are shared.
func (a *attributes) save() error {
	_, err := a.table.WriteAt(bytesOf(&a.Attr), 0)
	return err
}

// set makes the changes that a request asks for, if any, and returns the result.
func (a *attributes) set(in *fuse.SetAttrIn) (fuse.Attr, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if in.Valid == 0 {
		return a.Attr, nil
	}
	if mode, set := in.GetMode(); set {
		a.Mode = syscall.S_IFREG | mode&0o777
	}
	if uid, set := in.GetUID(); set {
		a.Uid = uid
	}
	if gid, set := in.GetGID(); set {
		a.Gid = gid
	}
	if accessed, set := in.GetATime(); set {
		a.SetTimes(&accessed, nil, nil)
	}
	if modified, set := in.GetMTime(); set {
		a.SetTimes(nil, &modified, nil)
	}
	a.SetTimes(nil, nil, new(time.Now()))
	return a.Attr, a.save()
}

// touch follows each change of the disk, and comes before its reply. So a copy that missed the change is older than the file.
func (a *attributes) touch() {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.SetTimes(nil, &now, &now)
	_ = a.save() // its page exists already
}
