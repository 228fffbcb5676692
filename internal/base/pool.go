// Package base presents a published image as a read-only disk, and shares the work of
// decoding its pieces among a host's guests.
package base

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"swarmboot/internal/piece"
	"swarmboot/internal/vfs"
)

// DefaultMemory is the default Config.Memory.
const DefaultMemory = 96 << 20

// Pieces supplies verified stored bytes.
type Pieces interface {
	piece.Source
	// TryGet answers only if that needs no network and no device wait. It may use the start of buf.
	TryGet(name piece.Name, buf []byte) ([]byte, bool)
}

// Config describes a Pool.
type Config struct {
	Pieces Pieces
	Memory int64 // bytes of decoded blocks held in memory; at least 4 MiB are
	// Pieces that are decoded again and again go to a scratch file of at most SpillLimit bytes
	// in SpillDir, which is the cache's folder. Without both, there is no such file.
	SpillDir   string
	SpillLimit int64
	FS         vfs.FS // default vfs.OS
	Log        *slog.Logger
}

// Stats counts bytes since NewPool.
type Stats struct {
	Decoded   int64 `json:"decoded"`
	Spilled   int64 `json:"spilled"`    // written to the scratch file
	FromSpill int64 `json:"from_spill"` // read back from it
}

// Pool holds decoded blocks for all of a node's images and guests.
type Pool struct {
	pieces Pieces
	memory *memory
	spill  *spill
	// decoding makes guests that want one piece at the same moment decode it once.
	// Only work that needs no network and no device runs under it.
	decoding [256]sync.Mutex
	decoded  atomic.Int64

	mu       sync.Mutex
	families map[piece.Name]*family // by image digest
}

// NewPool starts a pool.
func NewPool(config Config) *Pool {
	config.FS = cmp.Or(config.FS, vfs.OS)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	return &Pool{
		pieces: config.Pieces, memory: newMemory(cmp.Or(config.Memory, DefaultMemory)),
		spill: newSpill(config), families: map[piece.Name]*family{},
	}
}

// Close frees the memory and deletes the scratch file. Disks go on working, decoding for every read.
func (p *Pool) Close() {
	p.memory.close()
	p.spill.close()
}

// Stats returns a snapshot.
func (p *Pool) Stats() Stats {
	return Stats{Decoded: p.decoded.Load(), Spilled: p.spill.written.Load(), FromSpill: p.spill.served.Load()}
}

var plainBuffers = sync.Pool{New: func() any { return new([piece.BufferSize]byte) }}

// copyDecoded fills a part if its blocks need no decoding.
func (p *Pool) copyDecoded(part *part) bool { return p.memory.read(part) || p.spill.read(part) }

// decode fills a part from its piece's stored bytes, and keeps the blocks that guests may yet read.
func (p *Pool) decode(part *part, stored []byte, d *Disk) error {
	turn := &p.decoding[part.Ref.Name[8]]
	turn.Lock()
	defer turn.Unlock()
	if p.memory.read(part) {
		return nil
	}
	buf := plainBuffers.Get().(*[piece.BufferSize]byte)
	defer plainBuffers.Put(buf)
	plain, err := piece.Decode(buf[:], stored)
	if err != nil {
		return fmt.Errorf("decode piece %s: %w", part.Ref.Name, err)
	}
	if len(plain) != int(part.Length) {
		return fmt.Errorf("piece %s holds %d bytes, but the image's index says %d", part.Ref.Name, len(plain), part.Length)
	}
	p.decoded.Add(int64(len(plain)))
	copy(part.dst, plain[part.skip:])
	wanted, yetToCome := d.wantedAfter(part)
	reread := d.seen.blocks(part.Entry)&part.covered() != 0
	if reread {
		wanted = allBlocks(len(plain))
	}
	p.memory.keep(part.Ref.Name, plain, wanted, reread)
	p.spill.offer(part.Ref.Name, plain, yetToCome)
	return nil
}
