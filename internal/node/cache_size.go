package node

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	leastDefaultCache = 20 << 30
	// mostDefaultCache holds an image of 80 GB that does not compress, or three usual ones.
	// It is no larger because a node reads the list of its whole cache before it serves guests.
	mostDefaultCache = 128 << 30
)

// cacheDisk describes the file system under a cache.
type cacheDisk struct {
	inMemory bool
	room     int64 // what is free, and what the cache already takes
}

func (n *Node) cacheDisk() cacheDisk {
	var stat unix.Statfs_t
	if unix.Statfs(n.path("cache"), &stat) != nil { // the first write makes the folder
		_ = unix.Statfs(n.path(), &stat)
	}
	disk := cacheDisk{inMemory: stat.Type == unix.TMPFS_MAGIC, room: int64(stat.Bavail) * stat.Bsize}
	files, _ := os.ReadDir(n.path("cache"))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			disk.room += info.Size()
		}
	}
	return disk
}

// defaultLimit leaves half of the room to overlays and other programs. The room on a tmpfs is guests' memory, so none of it counts.
func (d cacheDisk) defaultLimit() int64 {
	if d.inMemory {
		return leastDefaultCache
	}
	return min(max(d.room/2&^(1<<30-1), leastDefaultCache), mostDefaultCache)
}

// fillLimit bounds the images that the host holds whole. It is low for a cache on tmpfs,
// where pieces that are seldom read would take memory from guests and decoded pieces.
func (n *Node) fillLimit() int64 {
	if n.cacheDisk().inMemory {
		return int64(n.config.Memory) / 8
	}
	return n.config.CacheLimit
}
