//go:build cgo

package piece

import (
	"sync"

	libzstd "github.com/DataDog/zstd"
)

// HasLibzstd reports whether this program was built with a C compiler.
const HasLibzstd = true

// libzstdLevel is the lowest that stores no more bytes than Zstd does; see journal/libzstd.md.
const libzstdLevel = 3

var libzstdEncoders = sync.Pool{New: func() any { return libzstd.NewCtx() }}

func appendLibzstd(stored, plain []byte) []byte {
	encoder := libzstdEncoders.Get().(libzstd.Ctx)
	defer libzstdEncoders.Put(encoder)
	frame, err := encoder.CompressLevel(stored[len(stored):], plain, libzstdLevel)
	if err != nil { // it found no memory
		return appendZstd(stored, plain, quickEncoders)
	}
	return append(stored, frame...)
}
