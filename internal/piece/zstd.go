package piece

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The options are constant and valid, so the constructors cannot fail.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(MaxPlain), zstd.WithSingleSegment(true))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxPlain),
			zstd.WithDecoderLowmem(false))
		return decoder
	}}
)

func appendZstd(stored, plain []byte) []byte {
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(encoder)
	return encoder.EncodeAll(plain, stored)
}

func decodeZstd(buf, body []byte) ([]byte, error) {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	return decoder.DecodeAll(body, buf[:0])
}
