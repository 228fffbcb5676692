package records

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// saveDelay gathers a burst of changes into one write, after the moment when it would slow a boot's start.
const saveDelay = 2 * time.Second

// Hint is a value that is useful after a restart but can be learned again.
// It is saved in the background, and lost without an error.
type Hint[T any] struct {
	disk vfs.FS
	path string
	log  *slog.Logger

	saving  sync.Mutex // held through a write; taken before mu
	failing bool       // under saving: the last write failed

	mu      sync.Mutex
	value   T           // replaced, never changed in place
	pending *time.Timer // nil unless value is newer than the file
	closed  bool
}

// OpenHint loads the last saved value, or starts with the zero value.
func OpenHint[T any](disk vfs.FS, path string, log *slog.Logger) *Hint[T] {
	value, err := statefile.Read[T](disk, path, version)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("ignoring a saved file", "err", err)
	}
	return &Hint[T]{disk: disk, path: path, log: log, value: value}
}

// Get returns the value. Do not change what it points to.
func (h *Hint[T]) Get() T {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.value
}

// Update replaces the value by what change makes of it, and never waits for the disk.
func (h *Hint[T]) Update(change func(old T) T) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.value = change(h.value)
	h.schedule()
}

// schedule sees to a save. The caller holds mu.
func (h *Hint[T]) schedule() {
	if h.pending == nil && !h.closed {
		h.pending = time.AfterFunc(saveDelay, h.Flush)
	}
}

// Hurry saves any change at once, in the background.
func (h *Hint[T]) Hurry() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pending != nil {
		h.pending.Reset(0)
	}
}

// Close saves any change, for the last time.
func (h *Hint[T]) Close() {
	h.Flush()
	h.saving.Lock()
	defer h.saving.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	if h.pending != nil {
		h.pending.Stop()
		h.pending = nil
	}
}

// Flush saves any change now, and tries again later if that fails.
func (h *Hint[T]) Flush() {
	h.saving.Lock()
	defer h.saving.Unlock()
	h.mu.Lock()
	value, pending := h.value, h.pending
	h.pending = nil
	h.mu.Unlock()
	if pending == nil {
		return
	}
	pending.Stop()
	err := statefile.Write(h.disk, h.path, version, value)
	if err != nil && !h.failing {
		h.log.Warn("could not save; trying again", "file", h.path, "err", err)
	}
	h.failing = err != nil
	if h.failing {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.schedule()
	}
}
