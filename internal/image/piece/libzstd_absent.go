//go:build !cgo

package piece

// HasLibzstd reports whether this program was built with a C compiler.
const HasLibzstd = false

func appendLibzstd(stored, plain []byte) []byte { return appendZstd(stored, plain, quickEncoders) }
