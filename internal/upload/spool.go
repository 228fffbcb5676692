package upload

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

const (
	// spoolChains take 8 MiB. A lookup then reads one header for each million pieces, which is about 30 GB of an image.
	spoolChains = 1 << 20
	spoolBuffer = 4 << 20
	// maxLent offsets take about 10 MB, and stand for about 12 GB of pieces. Any more that are lent are also sent in their turn.
	maxLent = 1 << 19
	// A header has the link to the chain's previous record, the stored size, the name and the content.
	headerBytes = 8 + 4 + len(piece.Name{}) + len(store.Content{}.Hint) + len(store.Content{}.Hash)
)

// A spool keeps pieces in a temporary file with no name, and gives them back in order or by name. Its memory does not grow,
// since the hash table's chains run through the file. It is safe for concurrent use.
type spool struct {
	file *os.File

	mu             sync.Mutex
	grown          sync.Cond      // written has risen, or ended is set
	size           int64          // with what is still in memory
	written        int64          // how much the file is known to have
	filling, spare []byte         // filling ends at size, and spare may be on its way to the file
	writing        errgroup.Group // at most one write; it keeps its first error
	chains         []int64        // a link is 1 more than a record's offset, or 0
	ended          bool
	drained        int64              // drain has dealt with the records before this offset
	lent           map[int64]struct{} // the records that were lent before drain reached them
}

// A record is a piece in a spool.
type record struct {
	offset   int64 // not in the header
	previous int64
	size     int
	name     piece.Name
	content  store.Content
}

func (r record) header() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, headerBytes), uint64(r.previous))
	data = binary.BigEndian.AppendUint32(data, uint32(r.size))
	return append(append(append(data, r.name[:]...), r.content.Hint[:]...), r.content.Hash[:]...)
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "swarmboot-*")
	if err != nil {
		return nil, spoolError(err)
	} else if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(spoolError(err), file.Close())
	}
	s := &spool{file: file, chains: make([]int64, spoolChains), lent: map[int64]struct{}{}}
	s.grown.L = &s.mu
	return s, nil
}

func spoolError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("--early keeps the new pieces in TMPDIR until they are sent: %w", err)
}

func (s *spool) add(name piece.Name, stored []byte, content store.Content) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	chain := &s.chains[name.Key()%spoolChains]
	s.filling = append(append(s.filling, record{s.size, *chain, len(stored), name, content}.header()...), stored...)
	*chain, s.size = s.size+1, s.size+int64(headerBytes+len(stored))
	if len(s.filling) < spoolBuffer {
		return nil
	}
	return spoolError(s.startWrite())
}

// startWrite writes in the background, since every core that compresses would otherwise wait for the file. The caller holds mu.
func (s *spool) startWrite() error {
	if err := s.finishWrite(); err != nil {
		return err
	}
	data := s.filling
	s.filling, s.spare = s.spare[:0], data
	s.writing.Go(func() error {
		_, err := s.file.Write(data)
		return err
	})
	return nil
}

// finishWrite waits for any write under way. The caller holds mu.
func (s *spool) finishWrite() error {
	err := s.writing.Wait()
	if err == nil {
		s.written = s.size - int64(len(s.filling))
		s.grown.Broadcast()
	}
	return err
}

// end says that no more pieces will come.
func (s *spool) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	s.grown.Broadcast()
}

// lend returns a piece's stored bytes in buf, or nil if the spool lacks it.
func (s *spool) lend(name piece.Name, buf *[piece.MaxStored]byte) ([]byte, error) {
	s.mu.Lock()
	link := s.chains[name.Key()%spoolChains]
	s.mu.Unlock()
	for link != 0 {
		r, err := s.recordAt(link - 1)
		if err != nil {
			return nil, err
		} else if r.name == name {
			s.noteLent(link - 1)
			return buf[:r.size], s.readAt(buf[:r.size], link-1+int64(headerBytes))
		}
		link = r.previous
	}
	return nil, nil
}

func (s *spool) noteLent(offset int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset >= s.drained && len(s.lent) < maxLent {
		s.lent[offset] = struct{}{}
	}
}

// A taker must not keep stored.
type taker func(name piece.Name, stored []byte, content store.Content) error

// drain shows take each piece in turn, waiting for more until end is called or take fails.
// It passes over those that have been lent by then, and returns their offsets.
func (s *spool) drain(take taker) (lent []int64, _ error) {
	for offset := int64(0); s.await(offset); {
		r, err := s.recordAt(offset)
		if err != nil {
			return nil, err
		}
		offset += int64(headerBytes + r.size)
		s.mu.Lock()
		_, isLent := s.lent[r.offset]
		s.drained = offset
		s.mu.Unlock()
		if isLent {
			lent = append(lent, r.offset)
		} else if err := s.show(r, take); err != nil {
			return nil, err
		}
	}
	return lent, nil
}

func (s *spool) show(r record, take taker) error {
	stored := piece.NewBuffer(r.size)
	defer piece.Recycle(stored)
	if err := s.readAt(stored, r.offset+int64(headerBytes)); err != nil {
		return err
	}
	return take(r.name, stored, r.content)
}

// await reports whether a record begins at an offset, once that is known.
func (s *spool) await(offset int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.written <= offset && !s.ended {
		s.grown.Wait()
	}
	return offset < s.size
}

func (s *spool) recordAt(offset int64) (r record, _ error) {
	var header [headerBytes]byte
	if err := s.readAt(header[:], offset); err != nil {
		return r, err
	}
	r.offset, r.previous, r.size = offset, int64(binary.BigEndian.Uint64(header[:])), int(binary.BigEndian.Uint32(header[8:]))
	rest := header[12+copy(r.name[:], header[12:]):]
	copy(r.content.Hash[:], rest[copy(r.content.Hint[:], rest):])
	if r.size > piece.MaxStored || r.previous < 0 || r.previous > offset { // the origins check the rest
		return r, spoolError(store.ErrDamaged)
	}
	return r, nil
}

func (s *spool) readAt(p []byte, offset int64) (err error) {
	s.mu.Lock()
	if offset+int64(len(p)) > s.written {
		err = cmp.Or(s.startWrite(), s.finishWrite())
	}
	s.mu.Unlock()
	if err == nil {
		_, err = s.file.ReadAt(p, offset)
	}
	return spoolError(err)
}

// Close frees the file's room.
func (s *spool) Close() error { return s.file.Close() }
