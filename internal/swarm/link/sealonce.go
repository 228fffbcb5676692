package link

import (
	"crypto/aes"
	"crypto/cipher"
	"io"
	"os"
	"slices"
	"sync"

	"swarmboot/internal/image/piece"
)

// sealOnce is a trial, which every process of a farm must have on or off. A piece's bytes are sealed under a key that is made from its
// name, which travels in the link's own records. So they are the same on every link, and a relay passes them on as they came.
var sealOnce = os.Getenv("SWARMBOOT_SEAL_ONCE") != ""

// sealedPieces keeps the sealed form of the latest pieces that this process has received for others, or has sent.
var sealedPieces struct {
	sync.Mutex
	byName map[piece.Name][]byte
	order  []piece.Name
}

const keptSealed = 1024

func keyOf(name piece.Name) cipher.AEAD {
	block, _ := aes.NewCipher(name[16:])
	aead, _ := cipher.NewGCM(block)
	return aead
}

// keepSealed needs the lock.
func keepSealed(name piece.Name, sealed []byte) {
	all := &sealedPieces
	if all.byName == nil {
		all.byName = map[piece.Name][]byte{}
	}
	if all.byName[name] != nil {
		return
	}
	all.byName[name], all.order = sealed, append(all.order, name)
	if len(all.order) > keptSealed {
		piece.Recycle(all.byName[all.order[0]])
		delete(all.byName, all.order[0])
		all.order = all.order[1:]
	}
}

// writeSealed sends a piece's bytes.
func (r *records) writeSealed(name piece.Name, data []byte) {
	sealedPieces.Lock()
	defer sealedPieces.Unlock()
	sealed := sealedPieces.byName[name]
	if sealed == nil {
		sealed = keyOf(name).Seal(piece.NewBuffer(len(data) + tagSize)[:0], make([]byte, 12), data, nil)
		keepSealed(name, sealed)
	}
	r.socket.extend(func(batch []byte) []byte { return append(batch, sealed...) })
}

// ReadPiece implements wire.PieceReader.
func (r *records) ReadPiece(name piece.Name, data []byte) error {
	if !sealOnce {
		_, err := io.ReadFull(r, data)
		return err
	}
	if err := r.await(len(data) + tagSize); err != nil {
		return err
	}
	sealed := r.sealed[:len(data)+tagSize]
	r.sealed = r.sealed[len(sealed):]
	if _, err := keyOf(name).Open(data[:0], make([]byte, 12), sealed, nil); err != nil {
		return errBadRecord
	}
	if r.relays {
		sealedPieces.Lock()
		defer sealedPieces.Unlock()
		keepSealed(name, append(slices.Grow(piece.NewBuffer(len(sealed))[:0], len(sealed)), sealed...))
	}
	return nil
}
