package profile

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"swarmboot/internal/platform/checksum"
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
	return checksum.IEEE.Append(slices.Concat([]byte(fileMagic), []byte{byte(len(bootID))}, []byte(bootID), boot), 0), err
}

func decodeFile(data []byte) (bootID string, b Boot, err error) {
	body, sound := checksum.IEEE.Cut(data)
	if !sound {
		return "", b, errDamaged
	}
	rest, ok := bytes.CutPrefix(body, []byte(fileMagic))
	if !ok || len(rest) == 0 || len(rest) <= int(rest[0]) {
		return "", b, errors.New("not a boot file of version 1")
	}
	id, boot := rest[1:1+int(rest[0])], rest[1+int(rest[0]):]
	err = b.UnmarshalBinary(boot)
	return string(id), b, err
}
