package originapi

import (
	"bufio"
	"errors"

	"swarmboot/internal/image/piece"
)

// PathLend lets an origin pull pieces from an early publisher, ahead of their upload. The reply is a stream of the names that the
// origin wants. The request answers each in turn: with a byte 1 and the piece as AppendPiece writes it, or with a byte 0.
const PathLend = "/lend"

// PathGather has an origin store durably what it has pulled, and then copy those of a []piece.Name that it lacks from the other origins.
// It promises nothing: the publisher still offers each of those pieces.
const PathGather = "/gather"

// ReadLent reads and verifies a publisher's answer to the pull of a piece. It returns nil if the publisher lacks it.
func ReadLent(answers *bufio.Reader, name piece.Name, buf *[piece.MaxStored]byte) ([]byte, error) {
	if has, err := answers.ReadByte(); err != nil || has == 0 {
		return nil, err
	}
	_, stored, err := ReadPiece(answers, buf)
	if err == nil && piece.Sum(stored) != name {
		return nil, errors.New("the publisher has lent a piece with the wrong bytes")
	}
	return stored, err
}
