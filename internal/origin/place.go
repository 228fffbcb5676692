package origin

import (
	"fmt"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/vfs"
)

// placeOf tells a file or a folder from a copy of it. A copy may get a deleted file's inode, but not its time of birth.
func (o *Origin) placeOf(path string) string {
	if o.disk != vfs.OS {
		return ""
	}
	var info unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &info) // failing makes it a copy, which is safe
	return fmt.Sprintf("%d@%d.%09d", info.Ino, info.Btime.Sec, info.Btime.Nsec)
}
