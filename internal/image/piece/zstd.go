package piece

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"

	"swarmboot/internal/platform/freelist"
)

// The options are constant and valid, so the constructors cannot fail.
var (
	quickEncoders    = zstdEncoders(zstd.SpeedDefault)
	thoroughEncoders = zstdEncoders(zstd.SpeedBetterCompression)

	zstdDecoders freelist.List[*zstd.Decoder]
)

func newZstdDecoder() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxPlain), zstd.WithDecoderLowmem(false))
	return decoder
}

func zstdEncoders(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(level),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(MaxPlain), zstd.WithSingleSegment(true))
		return encoder
	}}
}

func appendZstd(stored, plain []byte, encoders *sync.Pool) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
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
	decoder := zstdDecoders.Get(newZstdDecoder)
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
