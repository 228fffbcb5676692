package checksum

import (
	"bytes"
	"testing"
)

func TestChecksumsMatchThePublishedValuesAndNoticeDamage(t *testing.T) {
	for crc, sum := range map[CRC]string{IEEE: "\x26\x39\xf4\xcb", Castagnoli: "\x83\x92\x06\xe3"} {
		stored := crc.Append([]byte("ab123456789"), 2)[2:]
		if body, sound := crc.Cut(stored); string(stored) != "123456789"+sum || string(body) != "123456789" || !sound {
			t.Errorf("%q holds %q; sound: %v", stored, body, sound)
		}
		streamed := crc
		_, _ = streamed.Write(stored[:5])
		if _, sound := streamed.Cut(stored[5:]); !sound {
			t.Error("a checksum taken in parts differs")
		}
		for i := range stored {
			damaged := bytes.Clone(stored)
			damaged[i] ^= 1
			_, flipped := crc.Cut(damaged)
			if _, short := crc.Cut(stored[:i]); flipped || short {
				t.Errorf("damage at byte %d passed", i)
			}
		}
	}
}
