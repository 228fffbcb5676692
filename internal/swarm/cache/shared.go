package cache

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// Processes can share a folder because each extends only the segments that it made, trusts nothing that it finds, and copes with
// files that vanish. But each counts only the segments that it knows, so this file holds the folder as a whole to the limit.

func (c *Cache) trimLoop() {
	for !await(c.stop, deletedPoll) {
		c.trimFolder()
	}
}

// trimFolder deletes the segments that were written longest ago, whoever made them, until the rest fit the limit.
func (c *Cache) trimFolder() {
	files, _ := c.config.FS.ReadDir(c.config.Dir) // the writer reports a disk that fails
	var segments []fs.FileInfo
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasSuffix(file.Name(), segmentSuffix) {
			segments = append(segments, info)
		}
	}
	slices.SortFunc(segments, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var total int64
	for _, s := range segments {
		total += s.Size()
		if total > c.config.Limit {
			_ = c.config.FS.Remove(filepath.Join(c.config.Dir, s.Name())) // another process may have been first
		}
	}
}
