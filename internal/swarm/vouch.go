package swarm

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/link"
)

// vouch answers an origin's lists of names, each after its length, with those that the cache has just read and found sound.
func (s *Swarm) vouch(conn *tls.Conn) {
	defer conn.Close()
	defer context.AfterFunc(s.ctx, func() { conn.Close() })()
	for in := bufio.NewReader(conn); keys.Peer(conn.ConnectionState()).Role == keys.Origin; {
		var count uint32
		if binary.Read(in, binary.BigEndian, &count) != nil || count > link.MaxVouched {
			return
		}
		names := make([]byte, int(count)*len(piece.Name{}))
		if _, err := io.ReadFull(in, names); err != nil {
			return
		}
		sound := make([]bool, count)
		var reading errgroup.Group
		for lane := range 8 {
			reading.Go(func() error {
				for i, buf := lane, make([]byte, piece.MaxStored); i < len(sound); i += 8 {
					_, sound[i] = s.cache.Await(piece.Name(names[i*len(piece.Name{}):]), buf)
				}
				return nil
			})
		}
		_ = reading.Wait()
		var reply []byte
		for i, is := range sound {
			if is {
				reply = append(reply, names[i*len(piece.Name{}):][:16]...)
			}
		}
		if _, err := conn.Write(slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(reply))), reply)); err != nil {
			return
		}
	}
}
