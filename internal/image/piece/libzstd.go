//go:build cgo

package piece

import (
	libzstd "github.com/DataDog/zstd"

	"swarmboot/internal/platform/freelist"
)

// HasLibzstd reports whether this program was built with a C compiler.
const HasLibzstd = true

// libzstdLevel is the lowest that stores no more bytes than Zstd does; see journal/libzstd.md.
const libzstdLevel = 3

var libzstdEncoders freelist.List[libzstd.Ctx]

func appendLibzstd(stored, plain []byte) []byte {
	encoder := libzstdEncoders.Get(libzstd.NewCtx)
	defer libzstdEncoders.Put(encoder)
	frame, err := encoder.CompressLevel(stored[len(stored):], plain, libzstdLevel)
	if err != nil { // it found no memory
		return appendZstd(stored, plain, quickEncoders)
	}
	return append(stored, frame...)
}
