// Package slab hands out memory in huge pages, outside Go's heap, and can keep some ready.
//
// A page's first touch costs 0.1 CPU-s a GB at best, and 2 to 3 in a VM that gives free pages back to its host.
// A ready slab has been through that. See journal/ready-memory.md.
package slab

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Size is one huge page.
	Size = 2 << 20
	// Runway is how much should be ready while slabs are being taken. A boot takes as much in about a tenth of a second.
	Runway = 8 * Size
	// perMapping keeps the mappings few. They cost nothing but address space, and are never unmapped.
	perMapping = 128
)

// Pool is safe for concurrent use. The zero value keeps nothing ready.
type Pool struct {
	// Low, if set, gets a token when a Take leaves fewer than half of Runway ready.
	Low chan struct{}

	mu       sync.Mutex
	ready    [][]byte
	unbacked [][]byte
	taken    int
	wanted   int // ready slabs
}

// Take returns a slab that holds rubbish, or nil if there is no address space. It is a ready one if possible.
func (p *Pool) Take() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	slab := pop(&p.ready)
	if slab == nil {
		slab = p.takeUnbacked()
	}
	if slab != nil {
		p.taken++
	}
	if len(p.ready)*Size < Runway/2 {
		select {
		case p.Low <- struct{}{}:
		default:
		}
	}
	return slab
}

// Put takes back a slab whose pages nobody holds.
func (p *Pool) Put(slab []byte) {
	p.mu.Lock()
	p.taken--
	p.ready = append(p.ready, slab)
	p.mu.Unlock()
	p.trim()
}

// Discard takes back a slab, and leaves its pages as they are to whoever still holds them, such as a socket.
func (p *Pool) Discard(slab []byte) {
	p.mu.Lock()
	p.taken--
	p.mu.Unlock()
	p.unback(slab)
}

// Renew leaves a taken slab's pages to whoever still holds them, so that it can be written again. If it reports false, the slab is lost.
// It uses up no ready slab: the kernel as a rule answers the next write with the page that was just freed, whose touch is cheap.
func (p *Pool) Renew(slab []byte) bool {
	renewed := unix.Madvise(slab, unix.MADV_DONTNEED) == nil
	if !renewed {
		p.Discard(slab)
	}
	return renewed
}

// Bytes returns the size of the slabs that are taken, and of those that are ready.
func (p *Pool) Bytes() (taken, ready int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int64(p.taken) * Size, int64(len(p.ready)) * Size
}

// Want says how much may be kept ready, and gives the rest back to the system.
func (p *Pool) Want(bytes int64) {
	p.mu.Lock()
	p.wanted = int(max(bytes, 0) / Size)
	p.mu.Unlock()
	p.trim()
}

// Lacks reports whether more slabs are wanted than are ready.
func (p *Pool) Lacks() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.ready) < p.wanted
}

// Prepare makes one more slab ready, and reports false if no more are wanted.
func (p *Pool) Prepare() bool {
	var slab []byte
	p.mu.Lock()
	if len(p.ready) < p.wanted {
		slab = p.takeUnbacked()
	}
	p.mu.Unlock()
	if slab == nil {
		return false
	}
	Touch(slab)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ready = append(p.ready, slab)
	return true
}

// Touch backs a slab with memory now, so that writing to it will not wait.
func Touch(slab []byte) {
	_ = unix.Madvise(slab, unix.MADV_POPULATE_WRITE) // before Linux 5.14, the first write does it
}

func (p *Pool) trim() {
	for slab := p.surplus(); slab != nil; slab = p.surplus() {
		p.unback(slab)
	}
}

func (p *Pool) surplus() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.ready) <= p.wanted {
		return nil
	}
	return pop(&p.ready)
}

func (p *Pool) unback(slab []byte) {
	if unix.Madvise(slab, unix.MADV_DONTNEED) != nil {
		return // memory is locked, and a socket may hold these pages: they must never be used again
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unbacked = append(p.unbacked, slab)
}

// takeUnbacked needs p.mu.
func (p *Pool) takeUnbacked() []byte {
	if len(p.unbacked) > 0 {
		return pop(&p.unbacked)
	}
	mapping, err := unix.Mmap(-1, 0, (perMapping+1)*Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // small pages work too
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%Size:]
	for i := perMapping - 1; i >= 0; i-- {
		p.unbacked = append(p.unbacked, aligned[i*Size:][:Size:Size])
	}
	return pop(&p.unbacked)
}

func pop(slabs *[][]byte) (slab []byte) {
	if last := len(*slabs) - 1; last >= 0 {
		slab, *slabs = (*slabs)[last], (*slabs)[:last]
	}
	return slab
}
