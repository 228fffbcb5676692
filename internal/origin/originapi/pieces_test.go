package originapi

import (
	"bytes"
	"testing"

	"swarmboot/internal/image/piece"
)

func FuzzReadPiece(f *testing.F) {
	f.Add(AppendPiece(nil, piece.Name{1}, []byte("stored")))
	buf := new([piece.MaxStored]byte)
	f.Fuzz(func(t *testing.T, data []byte) {
		if name, stored, err := ReadPiece(bytes.NewReader(data), buf); err == nil && !bytes.HasPrefix(data, AppendPiece(nil, name, stored)) {
			t.Fatal("the piece is not what was sent")
		}
	})
}
