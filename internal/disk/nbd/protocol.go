package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"swarmboot/internal/disk/device"
)

// The numbers in this file come from doc/proto.md in NetworkBlockDevice/nbd.

var be = binary.BigEndian

const (
	greetingMagic    = 0x4e42444d41474943 // "NBDMAGIC"
	optionMagic      = 0x49484156454f5054 // "IHAVEOPT"
	optionReplyMagic = 0x0003e889045565a9
	requestMagic     = 0x25609513
	simpleMagic      = 0x67446698
	chunkMagic       = 0x668e33ef
)

// Handshake flags.
const (
	fixedNewstyle = 1 << 0
	noZeroes      = 1 << 1
)

// Options.
const (
	optExportName      = 1
	optAbort           = 2
	optList            = 3
	optInfo            = 6
	optGo              = 7
	optStructuredReply = 8
	optListMetaContext = 9
	optSetMetaContext  = 10
)

// Replies to options.
const (
	repAck         = 1
	repServer      = 2
	repInfo        = 3
	repMetaContext = 4
	repError       = 1 << 31
	repErrUnsup    = repError | 1
	repErrInvalid  = repError | 3
	repErrUnknown  = repError | 6
	repErrTooBig   = repError | 9
)

// Kinds of repInfo.
const (
	infoExport    = 0
	infoName      = 1
	infoBlockSize = 3
)

// What an export can do.
const (
	hasFlags     = 1 << 0
	isReadOnly   = 1 << 1
	canFlush     = 1 << 2
	canFUA       = 1 << 3
	canTrim      = 1 << 5
	canZero      = 1 << 6
	canDF        = 1 << 7
	canMultiConn = 1 << 8
	canFastZero  = 1 << 11
)

// Commands.
const (
	cmdRead        = 0
	cmdWrite       = 1
	cmdDisconnect  = 2
	cmdFlush       = 3
	cmdTrim        = 4
	cmdZero        = 6
	cmdBlockStatus = 7
)

// Flags on commands.
const (
	flagFUA      = 1 << 0
	flagNoHole   = 1 << 1
	flagDF       = 1 << 2
	flagReqOne   = 1 << 3
	flagFastZero = 1 << 4
)

// Chunks of structured replies.
const (
	chunkDone        = 1 // a flag
	chunkData        = 1
	chunkBlockStatus = 5
	chunkError       = 1<<15 | 1
)

// The one metadata context.
const (
	allocationContext = "base:allocation"
	allocationID      = 1
	stateHoleAndZero  = 3
)

const (
	requestSize     = 28
	simpleReplySize = 16
	preferredBlock  = 4096
	maxPayload      = device.MaxPayload
	maxOption       = 64 << 10
)

// Errno is an error reply. It matches the syscall.Errno of the same number under errors.Is.
type Errno uint32

// The error replies that the server sends.
const (
	EPERM  Errno = 1
	EIO    Errno = 5
	EINVAL Errno = 22
	ENOSPC Errno = 28
)

// errnoOf is the reply to a disk's error.
func errnoOf(err error) Errno {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		return ENOSPC
	}
	return EIO
}

func (e Errno) Error() string { return fmt.Sprintf("nbd: the server answered: %v", e.Unwrap()) }

func (e Errno) Unwrap() error { return syscall.Errno(e) }

type request struct {
	flags, command uint16
	cookie, offset uint64
	length         uint32
}

func parseRequest(b []byte) (request, error) {
	if magic := be.Uint32(b); magic != requestMagic {
		return request{}, fmt.Errorf("a request starts with %#08x, not with the NBD magic number", magic)
	}
	return request{be.Uint16(b[4:]), be.Uint16(b[6:]), be.Uint64(b[8:]), be.Uint64(b[16:]), be.Uint32(b[24:])}, nil
}

func (r request) append(b []byte) []byte {
	b = be.AppendUint32(b, requestMagic)
	b = be.AppendUint16(be.AppendUint16(b, r.flags), r.command)
	b = be.AppendUint64(be.AppendUint64(b, r.cookie), r.offset)
	return be.AppendUint32(b, r.length)
}

func appendSimpleReply(b []byte, cookie uint64, code Errno) []byte {
	return be.AppendUint64(be.AppendUint32(be.AppendUint32(b, simpleMagic), uint32(code)), cookie)
}

// appendChunk starts a structured reply whose only chunk has length bytes after this header.
func appendChunk(b []byte, cookie uint64, kind uint16, length int) []byte {
	b = be.AppendUint16(be.AppendUint16(be.AppendUint32(b, chunkMagic), chunkDone), kind)
	return be.AppendUint32(be.AppendUint64(b, cookie), uint32(length))
}

// appendCounted appends text after its 32-bit length.
func appendCounted[T string | []byte](b []byte, text T) []byte {
	return append(be.AppendUint32(b, uint32(len(text))), text...)
}

// cutCounted undoes appendCounted.
func cutCounted(b []byte) (text string, rest []byte, ok bool) {
	if len(b) < 4 || uint64(be.Uint32(b)) > uint64(len(b)-4) {
		return "", nil, false
	}
	end := 4 + int(be.Uint32(b))
	return string(b[4:end]), b[end:], true
}
