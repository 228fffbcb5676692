package nbd

import (
	"errors"
	"fmt"

	"swarmboot/internal/disk/device"
)

const (
	maxExtents = 8192 // in one reply; the client asks again for the rest
	extentSize = 8
)

// commands lists what the server does, with the flags that each command takes besides FUA.
var commands = [...]struct {
	op    device.Op
	flags uint16
}{
	cmdRead:        {device.Read, flagDF},
	cmdWrite:       {device.Write, 0},
	cmdFlush:       {device.Flush, 0},
	cmdTrim:        {device.Trim, 0},
	cmdZero:        {device.Zero, flagNoHole | flagFastZero},
	cmdBlockStatus: {device.Extents, flagReqOne},
}

// forDevice needs a known command.
func (r request) forDevice() device.Request {
	return device.Request{Op: commands[r.command].op, FUA: r.flags&flagFUA != 0, Offset: r.offset, Length: uint64(r.length)}
}

func (r request) changes() bool {
	return r.command == cmdWrite || r.command == cmdTrim || r.command == cmdZero
}

// check returns why r must be refused, or 0.
func (c *connection) check(r request) (Errno, string) {
	switch {
	case int(r.command) >= len(commands) || commands[r.command].op == 0:
		return EINVAL, "unknown command"
	case r.flags&^(commands[r.command].flags|flagFUA) != 0:
		return EINVAL, "the command does not take these flags"
	case r.length > maxPayload && (r.command == cmdRead || r.command == cmdWrite):
		return EINVAL, "a read or write may have 32 MiB at most"
	case r.command == cmdBlockStatus && !c.allocation:
		return EINVAL, "block status needs the " + allocationContext + " context"
	}
	code, why := c.session.Check(r.forDevice())
	return Errno(code), why
}

// job is a request that has been given memory. It owns the buffer until finish.
type job struct {
	request
	buffer *device.Buffer
}

// admit waits until there is memory for r, or for one part of it at a time.
func (c *connection) admit(r request) (job, error) {
	size := 0
	switch r.command {
	case cmdRead, cmdWrite:
		size = int(r.length)
	case cmdBlockStatus:
		size = maxExtents * extentSize
	}
	buffer, err := c.session.Reserve(size)
	return job{request: r, buffer: buffer}, err
}

// execute does a checked request, and returns the reply, which lies in the job's buffer. It may block.
func (c *connection) execute(j job) []byte {
	if j.changes() {
		defer c.changing.Done()
	}
	if j.isLong() {
		return c.readInParts(j)
	}
	var header [device.Headroom]byte
	var reply []byte
	var err error
	switch j.command {
	case cmdRead:
		err = c.session.Do(j.forDevice(), j.buffer.Payload())
		reply = j.buffer.After(c.appendReadHeader(header[:0], j.request))
	case cmdBlockStatus:
		reply, err = c.blockStatus(j)
	default:
		err = c.session.Do(j.forDevice(), j.buffer.Payload())
		reply = appendSimpleReply(j.buffer.Payload()[:0], j.cookie, 0)
	}
	if err != nil {
		return c.failure(j, err)
	}
	return reply
}

// failure returns the reply to a job that failed, which is none once the session has ended.
func (c *connection) failure(j job, err error) []byte {
	if c.session.Context().Err() != nil {
		return nil
	}
	return c.appendError(j.buffer.Payload()[:0], j.request, errnoOf(err), fmt.Sprintf("%.500v", err))
}

// blockStatus joins the disk's neighbouring runs of one kind.
func (c *connection) blockStatus(j job) ([]byte, error) {
	limit := len(j.buffer.Payload())
	if j.flags&flagReqOne != 0 {
		limit = extentSize
	}
	extents, left := j.buffer.Payload()[:0], int64(j.length)
	err := c.inWholeSectors(j.forDevice(), func(length int64, zero bool) bool {
		var state uint32
		if zero {
			state = stateHoleAndZero
		}
		length = min(length, left)
		switch last := len(extents) - extentSize; {
		case length <= 0:
		case last >= 0 && be.Uint32(extents[last+4:]) == state:
			be.PutUint32(extents[last:], be.Uint32(extents[last:])+uint32(length))
		case len(extents) == limit:
			left = 0
			return false
		default:
			extents = be.AppendUint32(be.AppendUint32(extents, uint32(length)), state)
		}
		left -= length
		return left > 0
	})
	if err == nil && len(extents) == 0 {
		err = errors.New("the disk reported no extent")
	}
	header := be.AppendUint32(appendChunk(nil, j.cookie, chunkBlockStatus, 4+len(extents)), allocationID)
	return j.buffer.After(header)[:len(header)+len(extents)], err
}

func (c *connection) appendReadHeader(b []byte, r request) []byte {
	if !c.structured {
		return appendSimpleReply(b, r.cookie, 0)
	}
	return be.AppendUint64(appendChunk(b, r.cookie, chunkData, 8+int(r.length)), r.offset)
}

func (c *connection) appendError(b []byte, r request, code Errno, why string) []byte {
	if !c.structured {
		return appendSimpleReply(b, r.cookie, code)
	}
	b = be.AppendUint32(appendChunk(b, r.cookie, chunkError, 6+len(why)), uint32(code))
	return append(be.AppendUint16(b, uint16(len(why))), why...)
}
