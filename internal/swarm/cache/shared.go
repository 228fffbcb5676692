package cache

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Processes can share a folder because each extends only the segments that it made, trusts nothing that it finds, and copes with
// files that vanish. But each counts only the segments that it knows, so this file holds the folder as a whole to the limit.

func (c *Cache) trimLoop() {
	for !await(c.stop, deletedPoll) {
		c.trimFolder()
	}
}

// trimFolder deletes the segments that were written longest ago, whoever made them, until the rest fit the limit and leave the disk's reserve free.
func (c *Cache) trimFolder() {
	files, _ := c.config.FS.ReadDir(c.config.Dir) // the writer reports a disk that fails
	var segments []fs.FileInfo
	var total int64
	for _, file := range files {
		if info, err := file.Info(); err == nil && info.Mode().IsRegular() && isSegmentName(file.Name()) {
			segments, total = append(segments, info), total+info.Size()
		}
	}
	slices.SortFunc(segments, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, s := range segments {
		if total <= c.config.Limit && c.leavesReserve(0) {
			break
		}
		total -= s.Size()
		c.deleteShared(filepath.Join(c.config.Dir, s.Name()))
	}
	c.othersBytes.Store(max(0, total-c.Stats().Bytes))
}

// deleteShared also empties a segment, whose space would otherwise stay taken while another process has it open.
func (c *Cache) deleteShared(path string) {
	if file, err := c.config.FS.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0); err == nil {
		_ = file.Close()
	}
	if c.config.FS.Remove(path) == nil { // another process may have been first
		c.discarded.Add(1)
	}
}
