package vfs

import (
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// freeBatch files share one sync of their folder, and are open until then.
	freeBatch     = 64
	zfsSuperMagic = 0x2fc12fc1
)

// countingLinks are the file systems on which a file with no links surely has no name. FUSE may show one link for a file that has two.
var countingLinks = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, zfsSuperMagic}

// Free removes some files of one folder. Where it can, it also empties those that have no other name, so that their room comes back
// although another process has them open. Such a reader gets io.EOF.
func Free(disk FS, dir string, names []string) error {
	var system unix.Statfs_t
	counts := unix.Statfs(dir, &system) == nil && slices.Contains(countingLinks, uint32(system.Type))
	for batch := range slices.Chunk(names, freeBatch) {
		if err := free(disk, dir, batch, counts); err != nil {
			return err
		}
	}
	return nil
}

func free(disk FS, dir string, names []string, mayEmpty bool) error {
	var removed []*os.File
	for _, name := range names {
		path := filepath.Join(dir, name)
		if mayEmpty {
			if file, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0); err == nil { // it may be another user's
				defer file.Close()
				removed = append(removed, file)
			}
		}
		if err := disk.Remove(path); err != nil {
			return err
		}
	}
	if len(removed) == 0 {
		return nil
	} else if err := disk.SyncDir(dir); err != nil { // or a crash could bring back a name without its bytes
		return err
	}
	for _, file := range removed {
		var info unix.Stat_t
		if unix.Fstat(int(file.Fd()), &info) == nil && info.Nlink == 0 { // no link can be made to it any more
			_ = file.Truncate(0) // otherwise the last close frees it
		}
	}
	return nil
}
