package profile

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"slices"
)

// docs/formats/profile.md describes a boot's file.
const (
	fileMagic  = "SBF\x01"
	fileSuffix = ".boot"
)

func fileName(bootID string) string {
	sum := sha256.Sum256([]byte(bootID))
	return hex.EncodeToString(sum[:16]) + fileSuffix
}

var errDamaged = errors.New("the boot's file is damaged")

func encodeFile(bootID string, b Boot) ([]byte, error) {
	boot, err := b.MarshalBinary()
	return withChecksum(slices.Concat([]byte(fileMagic), []byte{byte(len(bootID))}, []byte(bootID), boot)), err
}

func withChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data))
}

func decodeFile(data []byte) (bootID string, b Boot, err error) {
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return "", b, errDamaged
	}
	rest, ok := bytes.CutPrefix(data[:end], []byte(fileMagic))
	if !ok || len(rest) == 0 || len(rest) <= int(rest[0]) {
		return "", b, errors.New("not a boot file of version 1")
	}
	id, boot := rest[1:1+int(rest[0])], rest[1+int(rest[0]):]
	err = b.UnmarshalBinary(boot)
	return string(id), b, err
}
