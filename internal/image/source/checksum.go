package source

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	_ "crypto/sha256" // for crypto.SHA256
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"sync"

	"swarmboot/internal/platform/streams"
)

// SHA512 is a checksum, written in hexadecimal.
type SHA512 [sha512.Size]byte

// UnmarshalText accepts 128 hexadecimal digits.
func (s *SHA512) UnmarshalText(text []byte) error {
	sum, err := hex.DecodeString(string(text))
	if err != nil || len(sum) != len(s) {
		return fmt.Errorf("%.20q is not a SHA-512, which has %d hexadecimal digits", text, 2*len(s))
	}
	*s = SHA512(sum)
	return nil
}

// A checksum is the user's word for the bytes of the source file.
type checksum struct {
	algorithm crypto.Hash
	want      []byte
}

// checksum returns nil if the user has given none.
func (c *Options) checksum() *checksum {
	switch {
	case c.SHA256 != nil:
		return &checksum{crypto.SHA256, c.SHA256[:]}
	case c.SHA512 != nil:
		return &checksum{crypto.SHA512, c.SHA512[:]}
	}
	return nil
}

// String is the form in a record, and "" for none.
func (c *checksum) String() string {
	if c == nil {
		return ""
	}
	return fmt.Sprintf("sha%d:%x", 8*len(c.want), c.want)
}

func (c *checksum) start() hash.Hash { return c.algorithm.New() }

// check fails unless one of some hashes has the checksum. The first is that of the file as it was delivered.
func (c *checksum) check(name string, hashes ...hash.Hash) error {
	for _, hash := range hashes {
		if bytes.Equal(hash.Sum(nil), c.want) {
			return nil
		}
	}
	return fmt.Errorf("%s has %v %x, not %x", name, c.algorithm, hashes[0].Sum(nil), c.want)
}

// zeroChunk stands in for a hole. Reading one would fill the page cache with zeros.
var zeroChunk [streams.ChunkBytes]byte

// checkFile fails unless a file has the checksum. The hash is serial, so other goroutines read ahead of it.
func (c *checksum) checkFile(ctx context.Context, raw *rawFile) error {
	ctx, stop := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	inOrder := make(chan chan streams.Chunk, readsAtOnce)
	reading.Go(func() {
		defer close(inOrder)
		for off := int64(0); off < raw.size; off += streams.ChunkBytes {
			next := make(chan streams.Chunk, 1)
			select {
			case inOrder <- next:
				reading.Go(func() { next <- raw.readChunk(off) })
			case <-ctx.Done():
				return
			}
		}
	})
	hash := c.start()
	for next := range inOrder {
		read := <-next
		if read.Err != nil {
			return read.Err
		}
		hash.Write(read.Unread)
		if read.Buffer != nil {
			chunkBuffers.Put((*[streams.ChunkBytes]byte)(read.Buffer))
		}
	}
	return cmp.Or(ctx.Err(), c.check(raw.name, hash))
}

// readChunk takes its buffer from chunkBuffers, unless the chunk is a hole.
func (r *rawFile) readChunk(off int64) streams.Chunk {
	length := min(streams.ChunkBytes, r.size-off)
	if r.NextData(off) >= off+length {
		return streams.Chunk{Unread: zeroChunk[:length]}
	}
	buffer := chunkBuffers.Get().(*[streams.ChunkBytes]byte)[:]
	return streams.Chunk{Buffer: buffer, Unread: buffer[:length], Err: r.Read(buffer[:length], off)}
}

// startChecksum hashes a file while the image is being published. It returns the check, which waits for that.
func (in *Input) startChecksum(ctx context.Context, raw rawFile, sum *checksum) (check func() error) {
	check = sync.OnceValue(func() error { return sum.checkFile(ctx, &raw) })
	in.background.Go(func() { _ = check() }) // The next call returns the same.
	return check
}

// pin requires a stream to have a checksum, which may be nil. If it is called again for the same bytes in another
// encoding, either may have it.
func (in *Input) pin(ctx context.Context, stream io.Reader, sum *checksum) io.Reader {
	if sum == nil {
		return stream
	}
	if len(in.streamHashes) == 0 {
		name := in.Name
		in.checkStream = func() error { return sum.check(name, in.streamHashes...) }
		in.require(in.checkStream)
	}
	hash := sum.start()
	in.streamHashes = append(in.streamHashes, hash)
	return io.TeeReader(streams.ReadAhead(ctx, io.NopCloser(stream)), hash)
}
