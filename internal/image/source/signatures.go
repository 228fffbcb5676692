package source

import (
	"archive/tar"
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"swarmboot/internal/platform/lazy"
)

// This file knows the kinds of file whose magic number is missing, or so short that a raw disk may have it by chance.

// isTar also knows the oldest archives, which have a checksum but no magic number.
func isTar(head []byte) bool {
	_, err := tar.NewReader(bytes.NewReader(head)).Next()
	return err == nil || has(head, 257, "ustar")
}

// isZlib decodes the head, since one disk in two thousand starts with a zlib header by chance.
func isZlib(head []byte) bool {
	decoder, err := zlib.NewReader(bytes.NewReader(head))
	if err != nil {
		return false
	}
	_, err = io.Copy(io.Discard, decoder)
	return err == nil || errors.Is(err, io.ErrUnexpectedEOF) && len(head) == headBytes
}

// isBzip2 wants the start of the first block's magic number too, or of the one that ends an empty stream.
func isBzip2(head []byte) bool {
	return has(head, 0, "BZh") && (has(head, 4, "1AY") || has(head, 4, "\x17rE"))
}

// endsLikeZip finds an archive with a program in front of it. Its last record ends with the length of a comment.
func endsLikeZip(tail []byte) bool {
	const recordBytes = 22
	at := bytes.LastIndex(tail, []byte("PK\x05\x06"))
	comment := len(tail) - at - recordBytes
	return at >= 0 && comment >= 0 && int(binary.LittleEndian.Uint16(tail[at+recordBytes-2:])) == comment
}

// isBinaryCpio knows what cpio writes by default, in either byte order. The first name must be sound too.
func isBinaryCpio(head []byte) bool {
	const headerBytes = 26
	return len(head) >= headerBytes && slices.ContainsFunc([]binary.ByteOrder{binary.LittleEndian, binary.BigEndian}, func(order binary.ByteOrder) bool {
		nameBytes := int(order.Uint16(head[20:]))
		return order.Uint16(head) == 0o70707 && nameBytes > 1 && bytes.IndexByte(head[headerBytes:], 0) == nameBytes-1
	})
}

// isLZ4 looks past a skippable frame, which lz4 and zstd write alike.
func isLZ4(head []byte) bool {
	at := 0
	if len(head) >= 8 && head[0]&0xf0 == 0x50 && has(head, 1, "\x2a\x4d\x18") {
		at = 8 + int(binary.LittleEndian.Uint32(head[4:]))
	}
	return has(head, at, "\x04\x22\x4d\x18")
}

// isLZMA knows the usual settings, and any others if the header has a round dictionary and leaves the length open.
func isLZMA(head []byte) bool {
	const settings = 9 * 5 * 5
	return has(head, 0, "\x5d\x00\x00") ||
		has(head, 5, "\xff\xff\xff\xff\xff\xff\xff\xff\x00") && head[0] < settings && slices.Contains([]int{1, 2}, bits.OnesCount32(binary.LittleEndian.Uint32(head[1:])))
}

// isCompress takes every width of code, from 9 bits to 16.
func isCompress(head []byte) bool {
	return has(head, 0, "\x1f\x9d") && len(head) > 2 && head[2] >= 0x80+9 && head[2] <= 0x80+16
}

// isARJ checks the first header's CRC.
func isARJ(head []byte) bool {
	if !has(head, 0, "\x60\xea") || len(head) < 4 {
		return false
	}
	end := 4 + int(binary.LittleEndian.Uint16(head[2:]))
	return end > 4 && end+4 <= len(head) && crc32.ChecksumIEEE(head[4:end]) == binary.LittleEndian.Uint32(head[end:])
}

// isEncryptedOpenPGP wants a packet with a session key, followed by another or by the encrypted data. See RFC 4880, 4.2 and 5.
func isEncryptedOpenPGP(head []byte) bool {
	const forPublicKey, forPassphrase = "\x03", "\x04" // the versions of the two packets
	var next int
	switch {
	case len(head) < 16:
		return false
	case (head[0] == 0x8c || head[0] == 0xc3) && has(head, 2, forPassphrase) && head[4] <= 3,
		(head[0] == 0x84 || head[0] == 0xc1) && has(head, 2, forPublicKey) && head[11] <= 25:
		next = 2 + int(head[1])
	case head[0] == 0x85 && has(head, 3, forPublicKey) && head[12] <= 25:
		next = 3 + int(binary.BigEndian.Uint16(head[1:]))
	default:
		return false
	}
	return magic(next, "\x84", "\x85", "\x8c", "\xc1", "\xc3", "\xc9", "\xd2", "\xd4")(head)
}

// isSelfExtractingScript knows a script that has other bytes than text after it, or that shar has written.
func isSelfExtractingScript(head []byte) bool {
	_, stated := statedSize(head)
	hasPayload := bytes.Contains(bytes.TrimRight(head, "\x00"), []byte{0})
	return magic(0, "#!/", "#! /")(head) && stated == 0 && (hasPayload || bytes.Contains(head, []byte("# This is a shell archive")))
}

var uuencoded = lazy.Regexp(`^begin(-base64)? [0-7]{3} \S`)

// isEncodedAsText takes base64 only if it decodes to a disk, an image or a packed file, since disks for tests are often random text.
func isEncodedAsText(head []byte) bool {
	plain, _ := io.ReadAll(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(head))) // The head may end anywhere.
	_, stated := statedSize(plain)
	return uuencoded().Match(head) || stated > 0 || isQcow2(plain) || magic(0, gzipMagic+"\x08", xzMagic, zstdMagics()[0], vmdkMagic, vhdMagic)(plain)
}
