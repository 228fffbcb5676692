package cache

import (
	"os"
	"syscall"
)

// blockSize is the alignment that direct writes need on any common device.
const blockSize = 4096

func alignUp[N int | int64](n N) N { return (n + blockSize - 1) &^ (blockSize - 1) }

// unlikelyToBeRead reports whether a batch would only push other things out of the page cache:
// guests and peers had their time to read it while it lingered, or peers do not ask this host for it and its guests have nearly all of it in memory.
func (w *writer) unlikelyToBeRead(worth Worth, batch []*held) bool {
	if batch[0].lot != nil {
		return true
	}
	if worth != Used || w.config.InMemory == nil {
		return false
	}
	needed := 0
	for _, h := range batch {
		if !w.config.InMemory(h.name) {
			needed++
		}
	}
	return needed <= len(batch)/8
}

// writeDirect writes the gathered bytes past the page cache. Not every file system can.
func (w *writer) writeDirect(s *segment, start int64) bool {
	file, err := w.config.FS.OpenFile(s.path, os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.WriteAt(w.data, start)
	return err == nil
}
