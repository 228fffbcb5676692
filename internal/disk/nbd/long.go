package nbd

import (
	"io"
	"iter"

	"swarmboot/internal/disk/device"
)

// isLong reports whether the job's payload must pass through its buffer in parts.
func (j job) isLong() bool {
	return (j.command == cmdRead || j.command == cmdWrite) && int(j.length) > len(j.buffer.Payload())
}

// parts yields a long job's parts in order, each with its room in the buffer. Only the last one has the flags.
// No two share a sector, which a power loss could otherwise tear.
func (j job) parts() iter.Seq2[request, []byte] {
	return func(yield func(request, []byte) bool) {
		for done := uint32(0); done < j.length; {
			part := j.request
			part.offset += uint64(done)
			part.length = min(j.length-done, uint32(len(j.buffer.Payload()))-uint32(part.offset%sectorSize))
			done += part.length
			if !j.endsWith(part) {
				part.flags = 0
			}
			if !yield(part, j.buffer.Payload()[:part.length]) {
				return
			}
		}
	}
}

func (r request) endsWith(part request) bool {
	return part.offset+uint64(part.length) == r.offset+uint64(r.length)
}

// writeInParts is the reader's. It takes the whole payload even if the disk fails, and its error is the input's.
func (c *connection) writeInParts(j job) (reply []byte, err error) {
	var failed error
	for part, payload := range j.parts() {
		if _, err := io.ReadFull(c.input, payload); err != nil {
			return nil, err
		}
		if failed == nil {
			failed = c.session.Do(part.forDevice(), payload)
		}
	}
	if failed != nil {
		return c.failure(j, failed), nil
	}
	return appendSimpleReply(j.buffer.Payload()[:0], j.cookie, 0), nil
}

// readInParts sends the data itself, and returns a reply only for a failure.
func (c *connection) readInParts(j job) []byte {
	inChunks := c.structured && j.flags&flagDF == 0
	for part, payload := range j.parts() {
		if err := c.session.Do(part.forDevice(), payload); err != nil {
			return c.failure(j, err)
		}
		if inChunks {
			var room [device.Headroom]byte
			header := c.appendReadHeader(room[:0], part)
			if !j.endsWith(part) {
				be.PutUint16(header[4:], 0) // not chunkDone
			}
			c.send(j.buffer.After(header)[:len(header)+len(payload)])
		}
	}
	if !inChunks {
		c.sendUnbroken(j)
	}
	return nil
}

// sendUnbroken sends a long read as one reply. That cannot report an error once it has begun,
// so the caller has read it all once already.
func (c *connection) sendUnbroken(j job) {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.write(c.appendReadHeader(nil, j.request))
	for part, payload := range j.parts() {
		if c.session.Do(part.forDevice(), payload) != nil {
			c.socket.hangUp() // nothing may follow half a reply
			return
		}
		c.write(payload)
	}
}
