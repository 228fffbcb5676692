package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"swarmboot/internal/image/piece"
)

const (
	recordLabel = "EXPORTER-swarmboot-records"
	// A record is the length of its plain bytes, and then those bytes sealed with AES-GCM. The largest holds any piece.
	lengthSize, tagSize, maxRecord = 4, 16, piece.MaxStored
	// keyLife, in bytes, is a sixth of what TLS 1.3 allows one key. A record counts for at least leastRecord of it.
	keyLife, leastRecord = 64 << 30, 4 << 10
	// readAhead is the least room for a read while pieces are arriving. It takes a packet of the largest size beside part of a piece.
	readAhead = 128 << 10
)

var errBadRecord = errors.New("a record was changed on its way")

// sealing is one direction's keys, which come from the link's TLS session. Both ends step it alike, so no nonce is sent or repeated.
type sealing struct {
	session *tls.ConnectionState
	sender  byte // 0 for the caller and 1 for the server

	aead  cipher.AEAD
	keys  uint32 // made so far
	left  int64  // of the key's life
	nonce [12]byte
}

// next returns the key and the nonce of a record of that length.
func (s *sealing) next(length int) (cipher.AEAD, []byte, error) {
	if s.left <= 0 {
		key, err := s.session.ExportKeyingMaterial(recordLabel, binary.BigEndian.AppendUint32([]byte{s.sender}, s.keys), 16)
		if err != nil {
			return nil, nil, err
		}
		block, _ := aes.NewCipher(key)   // fails only for another length
		s.aead, _ = cipher.NewGCM(block) // likewise
		s.keys, s.left = s.keys+1, keyLife
	}
	s.left -= int64(max(length, leastRecord))
	binary.BigEndian.PutUint64(s.nonce[4:], binary.BigEndian.Uint64(s.nonce[4:])+1)
	return s.aead, s.nonce[:], nil
}

// records takes the place of TLS's own records, once both greetings have offered that. crypto/tls cuts a piece into records of 16 KiB,
// and copies it twice on the way out and once on the way in. Here a piece is sealed from where it lies, and opened into its buffer.
// One goroutine may read while another writes. After an error, a direction must not be used again.
type records struct {
	socket  *socket
	in, out sealing

	plain  []byte // opened, and not yet read
	sealed []byte // has arrived; it lies in small or large
	small  [4 << 10]byte
	large  []byte // nil while the link is idle
}

func newRecords(conn *tls.Conn, caller bool) *records {
	session := conn.ConnectionState()
	r := &records{socket: conn.NetConn().(*socket), in: sealing{session: &session, sender: 0}, out: sealing{session: &session, sender: 1}}
	if caller {
		r.in, r.out = r.out, r.in
	}
	return r
}

// Write needs the socket to be gathering.
func (r *records) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, maxRecord) {
		aead, nonce, err := r.out.next(len(part))
		if err != nil {
			return 0, err
		}
		r.socket.extend(func(batch []byte) []byte {
			batch = slices.Grow(batch, lengthSize+len(part)+tagSize)
			return aead.Seal(binary.BigEndian.AppendUint32(batch, uint32(len(part))), nonce, part, nil) // the tag covers the length
		})
	}
	return len(p), nil
}

func (r *records) Read(p []byte) (int, error) {
	if len(r.plain) == 0 {
		record, err := r.nextRecord()
		if err != nil {
			return 0, err
		}
		length, into := len(record)-tagSize, record
		if length <= len(p) {
			into = p
		}
		aead, nonce, err := r.in.next(length)
		if err != nil {
			return 0, err
		}
		plain, err := aead.Open(into[:0], nonce, record, nil)
		if err != nil {
			return 0, errBadRecord
		} else if length <= len(p) {
			return length, nil
		}
		r.plain = plain
	}
	n := copy(p, r.plain)
	r.plain = r.plain[n:]
	return n, nil
}

// nextRecord returns sealed bytes that are valid until the next call.
func (r *records) nextRecord() ([]byte, error) {
	if err := r.await(lengthSize); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(r.sealed)
	if length == 0 || length > maxRecord {
		return nil, errBadRecord
	}
	end := lengthSize + int(length) + tagSize
	if err := r.await(end); err != nil {
		return nil, err
	}
	record := r.sealed[lengthSize:end:end]
	r.sealed = r.sealed[end:]
	return record, nil
}

// await reads until so many sealed bytes are there. It holds a large buffer only while it waits for the rest of a large record.
func (r *records) await(bytes int) error {
	if len(r.sealed) >= bytes {
		return nil
	}
	room, old := r.small[:], r.large
	switch {
	case bytes <= len(r.small):
		r.large = nil
	case bytes <= len(old):
		room, old = old, nil
	default:
		r.large = piece.NewBuffer(max(bytes, readAhead))
		room = r.large
	}
	have := copy(room, r.sealed)
	if old != nil {
		piece.Recycle(old)
	}
	n, err := io.ReadAtLeast(r.socket, room[have:], bytes-have)
	r.sealed = room[:have+n]
	return err
}
