package virtqueue

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"swarmboot/internal/disk/vhostuser/protocol"
)

const (
	// maxMemory keeps a few front ends from using up the process's 128 TiB of addresses.
	maxMemory = 1 << 40
	leastPage = 4096
)

// Memory is a guest's RAM. The zero value has none.
type Memory struct{ regions []region }

type region struct {
	guest, user uint64
	mapping
}

// Map maps each region from its file. It does not keep the descriptors.
func Map(regions []protocol.Region, fds []int) (*Memory, error) {
	if len(regions) != len(fds) {
		return nil, fmt.Errorf("%d regions of memory came with %d files", len(regions), len(fds))
	}
	m, room := new(Memory), uint64(maxMemory)
	for i, r := range regions {
		if r.Size > room {
			m.Unmap()
			return nil, errors.New("a guest may have 1 TiB of memory at most")
		}
		mapped, err := mapShared(fds[i], r.Offset, r.Size)
		if err != nil {
			m.Unmap()
			return nil, err
		}
		m.regions, room = append(m.regions, region{r.Guest, r.User, mapped}), room-r.Size
	}
	return m, nil
}

// Unmap needs every Ring to have moved to other memory, or to be done with.
func (m *Memory) Unmap() {
	for _, r := range m.regions {
		r.unmap()
	}
	m.regions = nil
}

// atUser returns size bytes at an address of the front end, or nil.
func (m *Memory) atUser(address uint64, size int) []byte {
	for i := range m.regions {
		r := &m.regions[i]
		if at := address - r.user; at < uint64(len(r.bytes)) && size <= len(r.bytes[at:]) {
			return r.bytes[at:][:size]
		}
	}
	return nil
}

// fromGuest returns the bytes from an address of the guest to the end of their region, or nil.
func (m *Memory) fromGuest(address uint64) []byte {
	for i := range m.regions {
		r := &m.regions[i]
		if at := address - r.guest; at < uint64(len(r.bytes)) {
			return r.bytes[at:]
		}
	}
	return nil
}

// Vector is a list of the guest's buffers. It holds their addresses only, so it outlasts a change of the memory.
type Vector struct {
	Len   uint64
	spans []span
}

type span struct{ address, length uint64 }

// add joins buffers that lie back to back, since one long copy is faster than several short ones.
func (v *Vector) add(s span) {
	v.Len += s.length
	if last := len(v.spans) - 1; last >= 0 && v.spans[last].address+v.spans[last].length == s.address {
		v.spans[last].length += s.length
		return
	}
	v.spans = append(v.spans, s)
}

func (v *Vector) reset() { v.spans, v.Len = v.spans[:0], 0 }

// cursor walks through a vector's bytes.
type cursor struct {
	memory *Memory
	spans  []span
	skip   uint64 // from the start of spans
}

// next returns the next bytes that lie together, up to limit.
func (c *cursor) next(limit int) ([]byte, error) {
	for len(c.spans) > 0 && c.skip >= c.spans[0].length {
		c.spans, c.skip = c.spans[1:], c.skip-c.spans[0].length
	}
	if len(c.spans) == 0 {
		return nil, errors.New("a request's buffers are too short")
	}
	address := c.spans[0].address + c.skip
	bytes := c.memory.fromGuest(address)
	if bytes == nil {
		return nil, fmt.Errorf("address %#x lies outside the guest's memory", address)
	}
	n := min(uint64(limit), uint64(len(bytes)), c.spans[0].length-c.skip)
	c.skip += n
	return bytes[:n], nil
}

// Gather fills p from v, starting skip bytes into it.
func (m *Memory) Gather(p []byte, v *Vector, skip uint64) (err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	return (&cursor{m, v.spans, skip}).read(p)
}

func (c *cursor) read(p []byte) error {
	for len(p) > 0 {
		from, err := c.next(len(p))
		if err != nil {
			return err
		}
		p = p[copy(p, from):]
	}
	return nil
}

// Scatter copies parts to v, starting skip bytes into it.
func (m *Memory) Scatter(v *Vector, skip uint64, parts ...[]byte) (err error) {
	defer endGuard(debug.SetPanicOnFault(true), &err)
	c := cursor{m, v.spans, skip}
	for _, p := range parts {
		for len(p) > 0 {
			to, err := c.next(len(p))
			if err != nil {
				return err
			}
			mapPages(to)
			p = p[copyOut(to, p):]
		}
	}
	return nil
}

// mapPages reads from each page. A guest's page cache gives every read pages that this process has not used yet,
// and the kernel maps 16 of them at a fault that reads, but only one at a fault that writes.
func mapPages(b []byte) {
	for at := 0; at < len(b); at += leastPage {
		runtime.KeepAlive(b[at])
	}
}
