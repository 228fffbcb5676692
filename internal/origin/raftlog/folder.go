package raftlog

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"sync"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/stamp"
	"swarmboot/internal/platform/vfs"
)

// folder is the identity of a member's folder: a random ID in the name of its stamp, so that an emptied or copied folder has another.
// It is not safe for concurrent use.
type folder struct {
	id     string
	stamp  *stamp.Stamp
	disk   vfs.FS
	dir    string
	synced bool // the stamp is durable
	tidied sync.Once
}

// findFolder only reads. A new ID is kept by the first call of keep.
func findFolder(disk vfs.FS, dir string) (*folder, error) {
	found, err := stamp.Find(disk, dir)
	if err != nil {
		return nil, err
	}
	return &folder{id: cmp.Or(found.Note, rand.Text()[:16]), stamp: found, disk: disk, dir: dir}, nil
}

// keep makes the stamp durable. It comes before a log that names the folder, which would otherwise look like a copy after a power loss.
// It looks for the stamp each time, since the folder may have been emptied under the running member.
func (f *folder) keep() error {
	found, err := stamp.Find(f.disk, f.dir)
	if err != nil {
		return err
	}
	f.stamp = found
	if found.Note != f.id {
		f.synced = false
		if err := found.Renew(stamp.Folder, f.id); err != nil {
			return err
		}
	}
	if f.synced {
		return nil
	}
	err = f.disk.SyncDir(f.dir)
	f.synced = err == nil
	return err
}

// tidy follows a save. It deletes other folders' stamps, and gives a stamp from a file system without times of birth its own.
func (f *folder) tidy() {
	f.tidied.Do(func() { _ = f.stamp.Renew(stamp.Folder, f.id) }) // the next run tries again
}

// holds reports whether a log.json was written here, as the file that now has its name. Every save makes a new file, so this also
// notices a restore that overwrites files and leaves the stamp. A log of 0.6.0, or of a backup, names no folder.
func (f *folder) holds(written provenance, birth vfs.Birth) bool {
	return written.Folder == "" || written.Folder == f.id && (f.stamp.Born == 0 || !birth.Differs(written.Born))
}

// provenance says where and when a log.json was written.
type provenance struct {
	Folder  string    `json:"folder,omitempty"`
	Born    vfs.Birth `json:"born,omitempty"`
	Written int64     `json:"written,omitempty"` // in seconds since 1970
}

// SocketOf returns Config.Socket for a process that listens at an address. It is "" without /proc.
func SocketOf(listening string) string {
	network, err := os.Readlink("/proc/self/ns/net")
	if err != nil || process.Boot() == "" {
		return ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(nil, process.Boot(), network, listening)))
}
