package piece

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The options are constant and valid, so the constructors cannot fail.
var (
	quickEncoders    = zstdEncoders(zstd.SpeedDefault)
	thoroughEncoders = zstdEncoders(zstd.SpeedBetterCompression)

	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxPlain),
			zstd.WithDecoderLowmem(false))
		return decoder
	}}
)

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

func decodeZstd(buf, body []byte) ([]byte, error) {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	return decoder.DecodeAll(body, buf[:0])
}
