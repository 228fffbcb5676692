package protocol

// Features of the device.
const (
	SizeMax          = 1 << 1
	SegMax           = 1 << 2
	ReadOnly         = 1 << 5
	BlockSize        = 1 << 6
	CanFlush         = 1 << 9
	MultiQueue       = 1 << 12
	CanDiscard       = 1 << 13
	CanWriteZeroes   = 1 << 14
	IndirectTables   = 1 << 28
	EventIndex       = 1 << 29
	ProtocolFeatures = 1 << 30 // vhost-user's own
	Version1         = 1 << 32
)

// Types of request. A request's buffers hold its header and what it writes, then room for what it reads and for a status byte.
const (
	TypeRead        = 0
	TypeWrite       = 1
	TypeFlush       = 4
	TypeGetID       = 8
	TypeDiscard     = 11
	TypeWriteZeroes = 13
)

// Statuses of a request.
const (
	StatusOK          = 0
	StatusError       = 1
	StatusUnsupported = 2
)

const (
	// SectorSize is the unit of every offset and length.
	SectorSize = 512
	// HeaderSize covers a 32-bit type, 32 unused bits and a 64-bit sector.
	HeaderSize = 16
	// RangeSize covers what a discard or a write of zeroes adds: a 64-bit sector, a 32-bit count and 32 bits of flags.
	RangeSize = 16
	// MayUnmap is the one flag of a range, and only a write of zeroes may have it.
	MayUnmap = 1
	// IDSize is the length of a serial number.
	IDSize = 20
)

// BlockConfig is the start of a block device's configuration space.
type BlockConfig struct {
	Sectors                                                 uint64
	SizeMax, SegMax                                         uint32
	_                                                       [4]byte // geometry
	BlockSize                                               uint32
	_                                                       [10]byte // topology, and the cache's mode
	Queues                                                  uint16
	MaxDiscardSectors, MaxDiscardRanges, DiscardAlignment   uint32
	MaxWriteZeroesSectors, MaxWriteZeroesRanges, ZeroUnmaps uint32
}
