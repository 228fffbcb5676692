package piece

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The options are constant and valid, so the constructors cannot fail.
var (
	// These are the first release's settings, so they give the names that it gave.
	thoroughEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedBetterCompression),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(MaxPlain), zstd.WithSingleSegment(true))
		return encoder
	}}

	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxPlain),
			zstd.WithDecoderLowmem(false))
		return decoder
	}}
)

func appendSmallZstd(stored, plain []byte) []byte {
	encoder := thoroughEncoders.Get().(*zstd.Encoder)
	defer thoroughEncoders.Put(encoder)
	return encoder.EncodeAll(plain, stored)
}

var errZstd = errors.New("piece: the zstd frame does not state its length correctly")

func zstdSize(body []byte) (uint64, error) {
	var header zstd.Header
	if err := header.Decode(body); err != nil {
		return 0, err
	}
	if !header.HasFCS {
		return 0, errZstd
	}
	return header.FrameContentSize, nil
}

func decodeZstd(plain, body []byte) error {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	decoded, err := decoder.DecodeAll(body, plain[:0])
	if err != nil {
		return err
	}
	if len(decoded) != len(plain) {
		return errZstd
	}
	if len(plain) > 0 && &decoded[0] != &plain[0] {
		copy(plain, decoded)
	}
	return nil
}
