package diskfile

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"swarmboot/internal/platform/process"
)

// user is a process that uses a file.
type user struct {
	PID   int64
	Start uint64
}

var (
	nobody user
	// kernel stands for all loop devices, and for processes outside the server's PID namespace.
	kernel  = user{PID: -1}
	several = user{PID: -2}
)

func userOf(thread uint32) user {
	pid := process.OfThread(int(thread))
	if pid == 0 {
		return kernel
	}
	return user{int64(pid), process.Of(pid).Start}
}

// handle is one open of a file. Its size divides a page's, so a kill never cuts the write of one short.
type handle struct {
	ID     uint64 // 0 in a free row
	Opener user
	Saw    user // who has been the writer while it was open
	Wrote  bool
	Access uint8  // its O_ACCMODE
	Mixed  bool   // its mappings may have the stores of several processes
	Since  uint64 // when its open returned, in the host's ticks; 0 until then
	_      [13]byte
}

// holds reports whether the writer can write through it.
func (h handle) holds() bool { return h.Access != syscall.O_RDONLY && (h.Wrote || h.Saw == h.Opener) }

// handles lets one process at a time write to a file. As on a socket, a handle that was open while another wrote never writes.
type handles struct {
	table *os.File // a copy of rows in memory, for the server's successor

	mu   sync.Mutex
	rows []handle
}

func loadHandles(table *os.File) (_ *handles, open int64, _ error) {
	all := &handles{table: table}
	for {
		var h handle
		size := int64(binary.Size(h))
		err := binary.Read(io.NewSectionReader(table, int64(len(all.rows))*size, size), binary.NativeEndian, &h)
		if errors.Is(err, io.EOF) {
			return all, open, nil
		} else if err != nil {
			return nil, 0, err
		}
		all.rows = append(all.rows, h)
		if h.ID != 0 {
			open++
		}
	}
}

// find and set need all.mu.
func (all *handles) find(id uint64) int {
	return slices.IndexFunc(all.rows, func(h handle) bool { return h.ID == id })
}

func (all *handles) set(row int, h handle) error {
	if err := binary.Write(io.NewOffsetWriter(all.table, int64(row*binary.Size(h))), binary.NativeEndian, h); err != nil {
		return err
	}
	all.rows[row] = h
	return nil
}

var errOtherWriter = errors.New("another process has written to this file")

// open adds a handle, unless the file has another writer, beside whom it may not be. It can be repeated.
func (all *handles) open(id uint64, opener user, access uint8, mayBeBeside func(writer user) bool) (added bool, _ error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.find(id) >= 0 {
		return false, nil
	}
	h := handle{ID: id, Opener: opener, Access: access}
	if row := slices.IndexFunc(all.rows, handle.holds); row >= 0 {
		h.Saw = all.rows[row].Saw
		if h.Saw != opener && !mayBeBeside(h.Saw) {
			return false, errOtherWriter
		}
	}
	if all.find(0) < 0 {
		all.rows = append(all.rows, handle{})
	}
	err := all.set(all.find(0), h)
	return err == nil, err
}

// noteReturn comes before an open returns, after which its process may count on the disk as it is.
func (all *handles) noteReturn(id uint64) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	row := all.find(id)
	if row < 0 {
		return os.ErrClosed
	}
	h := all.rows[row]
	h.Since = process.Now().Ticks
	return all.set(row, h)
}

// usedSince is the earliest Since, or 0 if no open has returned.
func (all *handles) usedSince() (first uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, h := range all.rows {
		if h.Since != 0 && (first == 0 || h.Since < first) {
			first = h.Since
		}
	}
	return first
}

// release can be repeated.
func (all *handles) release(id uint64) (removed bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	row := all.find(id)
	return row >= 0 && all.set(row, handle{}) == nil
}

// wrote reports whether a claim has succeeded.
func (all *handles) wrote(id uint64) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	row := all.find(id)
	return row >= 0 && all.rows[row].Wrote
}

// claim makes a handle's opener the writer, or says why not. Whoever has inherited the handle writes in the opener's name.
func (all *handles) claim(id uint64, caller user) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	own := all.find(id)
	if own < 0 {
		return os.ErrClosed
	}
	h := all.rows[own]
	writer := h.Opener
	if caller == kernel && !h.holds() {
		writer = kernel
	}
	if h.Wrote {
		return nil
	} else if h.Saw != nobody && h.Saw != writer {
		return errOtherWriter
	}
	for row, other := range all.rows { // the others come first, so that a kill leaves none free beside a writer
		if other.Saw == nobody {
			other.Saw = writer
		} else if other.Saw != writer {
			other.Saw = several
		}
		if err := all.set(row, other); err != nil {
			return err
		}
	}
	h.Saw, h.Wrote = writer, true
	return all.set(own, h)
}

var errMixed = errors.New("a mapping of this file was changed while several processes had it open for writing")

// checkStores refuses a mapped page that several processes could have changed. All mappings and buffered writes share the file's pages, and the kernel
// says neither who has a mapping nor who has stored. It writes a mapping's pages back before it releases the handle, so each such process is still listed.
func (all *handles) checkStores(id uint64) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	own := all.find(id)
	if own < 0 {
		return os.ErrClosed
	}
	mayStore := func(h handle) bool { return h.Access != syscall.O_RDONLY }
	if !slices.ContainsFunc(all.rows, func(h handle) bool { return mayStore(h) && (h.Mixed || h.Opener != all.rows[own].Opener) }) {
		return nil
	}
	err := errMixed
	for row, h := range all.rows { // a refused page stays in the cache, and the next store would bring all of it back
		if mayStore(h) {
			h.Mixed = true
			err = errors.Join(err, all.set(row, h))
		}
	}
	return err
}

// mayHaveStores reports whether a mapping may have bytes that the disk has yet to get.
func (all *handles) mayHaveStores() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.ContainsFunc(all.rows, func(h handle) bool { return h.Access == syscall.O_RDWR })
}
