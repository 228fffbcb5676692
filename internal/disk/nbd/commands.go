package nbd

import (
	"errors"
	"fmt"
	"time"
)

const (
	maxExtents = 8192 // in one reply; the client asks again for the rest
	extentSize = 8
)

// commands lists what the server does, with the flags that each command takes besides FUA.
var commands = [...]struct {
	name     string
	flags    uint16
	modifies bool
	pastEnd  Errno
}{
	cmdRead:        {"read", flagDF, false, EINVAL},
	cmdWrite:       {"write", 0, true, ENOSPC},
	cmdFlush:       {"flush", 0, false, 0},
	cmdTrim:        {"trim", 0, true, EINVAL},
	cmdZero:        {"write zeroes", flagNoHole | flagFastZero, true, ENOSPC},
	cmdBlockStatus: {"block status", flagReqOne, false, EINVAL},
}

// check returns why r must be refused, or 0.
func (c *connection) check(r request) (Errno, string) {
	if int(r.command) >= len(commands) || commands[r.command].name == "" {
		return EINVAL, "unknown command"
	}
	command := &commands[r.command]
	switch {
	case r.flags&^(command.flags|flagFUA) != 0:
		return EINVAL, "the command does not take these flags"
	case r.command == cmdFlush:
		return 0, ""
	case command.modifies && c.server.export.ReadOnly:
		return EPERM, "the disk is read-only"
	case r.command == cmdBlockStatus && !c.allocation:
		return EINVAL, "block status needs the " + allocationContext + " context"
	case r.length == 0:
		return EINVAL, "the range is empty"
	case r.length > maxPayload && (r.command == cmdRead || r.command == cmdWrite):
		return EINVAL, "a read or write may have 32 MiB at most"
	case r.offset > c.size || uint64(r.length) > c.size-r.offset:
		return command.pastEnd, "the range goes past the end of the disk"
	case command.modifies:
		if err := c.pass.MayWrite(); err != nil {
			c.server.warn("refused a write", "err", err)
			return EPERM, err.Error()
		}
	}
	return 0, ""
}

// execute does a checked request, and returns the reply, which lies in the job's buffer. It may block.
func (c *connection) execute(j job) []byte {
	var reply []byte
	var err error
	switch j.command {
	case cmdRead:
		reply, err = c.readAt(j)
	case cmdBlockStatus:
		reply, err = c.blockStatus(j)
	default:
		err = c.modify(j)
		reply = appendSimpleReply(j.buffer.bytes[:0], j.cookie, 0)
	}
	if err == nil {
		return reply
	}
	if c.ctx.Err() != nil {
		return nil // an error would reach the guest, whereas a client that reconnects asks again
	}
	c.server.warn("an NBD request failed",
		"command", commands[j.command].name, "offset", j.offset, "length", j.length, "err", err)
	return c.appendError(j.buffer.bytes[:0], j.request, errnoOf(err), fmt.Sprintf("%.500v", err))
}

func (c *connection) readAt(j job) ([]byte, error) {
	began := c.now()
	err := c.disk.ReadAt(c.ctx, j.buffer.payload(), int64(j.offset))
	if err == nil || c.ctx.Err() == nil {
		c.reportRead(j.request, began, err)
	}
	var header [headroom]byte
	return j.buffer.after(c.appendReadHeader(header[:0], j.request)), err
}

func (c *connection) modify(j job) (err error) {
	switch j.command {
	case cmdWrite:
		err = c.disk.WriteAt(j.buffer.payload(), int64(j.offset))
	case cmdTrim, cmdZero:
		err = c.disk.Zero(int64(j.offset), int64(j.length))
	}
	if err == nil && (j.command == cmdFlush || j.flags&flagFUA != 0) {
		err = c.disk.Flush()
	}
	return err
}

// blockStatus joins the disk's neighbouring runs of one kind.
func (c *connection) blockStatus(j job) ([]byte, error) {
	limit := maxExtents * extentSize
	if j.flags&flagReqOne != 0 {
		limit = extentSize
	}
	extents, left := j.buffer.payload()[:0], int64(j.length)
	err := c.disk.Extents(c.ctx, int64(j.offset), left, func(length int64, zero bool) bool {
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
	return j.buffer.after(header)[:len(header)+len(extents)], err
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

// now reads only the monotonic clock, which halves the cost of time.Now.
func (c *connection) now() time.Duration { return time.Since(c.opened) }

func (c *connection) reportRead(r request, began time.Duration, err error) {
	if report := c.server.export.OnRead; report != nil {
		report(int(r.length), c.now()-began, err)
	}
}
