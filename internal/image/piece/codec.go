package piece

import (
	"errors"
	"fmt"
)

// Codec is a way to encode a piece. Except for Libzstd and ZstdSmall, it is the piece's first stored byte.
type Codec byte

// The codecs.
const (
	Raw Codec = iota // its result never depends on a library's version
	Zstd
	LZ4 // a quarter more bytes, decoded three times as fast

	Libzstd   Codec = 254 // stored as Zstd, and found twice as fast; unless HasLibzstd, it is Zstd
	ZstdSmall Codec = 255 // stored as Zstd, in 1 to 6% fewer bytes that take two or three times as long to find
)

// Encode returns the stored form of at most MaxPlain bytes, reusing buf if it is large enough.
func (c Codec) Encode(buf, plain []byte) []byte {
	stored := buf[:0]
	switch c {
	case Zstd:
		stored = appendZstd(append(stored, byte(Zstd)), plain, quickEncoders)
	case Libzstd:
		stored = appendLibzstd(append(stored, byte(Zstd)), plain)
	case ZstdSmall:
		stored = appendZstd(append(stored, byte(Zstd)), plain, thoroughEncoders)
	case LZ4:
		stored = appendLZ4(append(stored, byte(LZ4)), plain)
	default:
		return append(append(stored, byte(Raw)), plain...)
	}
	if len(stored) > len(plain)-len(plain)/32 { // not worth every host's decoding
		return Raw.Encode(stored, plain)
	}
	return stored
}

// PlainSize returns the length that stored bytes say they decode to, which is at most MaxPlain.
func PlainSize(stored []byte) (size int, err error) {
	if len(stored) == 0 || len(stored) > MaxStored {
		return 0, errors.New("piece: stored length is out of range")
	}
	var stated uint64
	switch codec, body := Codec(stored[0]), stored[1:]; codec {
	case Raw:
		stated = uint64(len(body))
	case Zstd:
		stated, err = zstdSize(body)
	case LZ4:
		stated, err = lz4Size(body)
	default:
		err = fmt.Errorf("piece: unknown codec %d; a newer Swarmboot published this image", codec)
	}
	if err == nil && stated > MaxPlain {
		return 0, errors.New("piece: plain length is out of range")
	}
	return int(stated), err
}

// DecodeInto fills plain, which is PlainSize long. It may overwrite plain's spare capacity, and is faster with Slack of that.
func DecodeInto(plain, stored []byte) error {
	switch codec, body := Codec(stored[0]), stored[1:]; codec {
	case Zstd:
		return decodeZstd(plain, body)
	case LZ4:
		return decodeLZ4(plain, body)
	default:
		copy(plain, body)
		return nil
	}
}

// Decode returns the plain form of verified stored bytes, reusing buf if it is large enough.
func Decode(buf, stored []byte) ([]byte, error) {
	size, err := PlainSize(stored)
	if err != nil {
		return nil, err
	}
	if cap(buf) < size {
		buf = make([]byte, size, size+Slack)
	}
	if err := DecodeInto(buf[:size], stored); err != nil {
		return nil, err
	}
	return buf[:size], nil
}
