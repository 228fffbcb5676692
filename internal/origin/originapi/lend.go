package originapi

import (
	"bufio"
	"context"
	"errors"
	"io"

	"swarmboot/internal/image/piece"
)

// PathLend lets an origin pull pieces from an early publisher, ahead of their upload. The reply is a stream of the names that the
// origin wants. The request answers each in turn: with a byte 1 and the piece as AppendPiece writes it, or with a byte 0.
const PathLend = "/lend"

// PathGather has an origin store durably what it has pulled, and then copy those of a []piece.Name that it lacks from the other origins.
// It promises nothing: the publisher still offers each of those pieces.
const PathGather = "/gather"

// Gather spares the publisher from sending again the pieces that it has lent. The origin keeps none that it pulls later.
func (l Lease) Gather(ctx context.Context, lent []piece.Name) error {
	return l.tell(ctx, PathGather, lent)
}

// Lend answers the origin's pulls with what find returns, which is nil for a piece that it lacks.
// It returns once the origin listens, and serve then runs until ctx ends or the connection breaks.
func (l Lease) Lend(ctx context.Context, find func(piece.Name) ([]byte, error)) (serve func() error, _ error) {
	body, answers := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	reply, err := l.client.post(ctx, l.origin, l.path(PathLend), body)
	if err != nil {
		return nil, err
	}
	return func() error {
		defer reply.Close()
		return l.answerPulls(bufio.NewReader(reply), answers, find)
	}, nil
}

func (l Lease) answerPulls(wanted *bufio.Reader, answers io.Writer, find func(piece.Name) ([]byte, error)) error {
	var name piece.Name
	var unsent []byte
	for {
		if _, err := io.ReadFull(wanted, name[:]); err != nil {
			return l.client.unreachable(l.origin, err)
		}
		if stored, err := find(name); err != nil {
			return err
		} else if stored == nil {
			unsent = append(unsent, 0)
		} else {
			unsent = AppendPiece(append(unsent, 1), name, stored)
		}
		if wanted.Buffered() < len(name) || len(unsent) >= piece.MaxStored {
			_, _ = answers.Write(unsent) // it fails only if the request has, which the next read reports
			unsent = unsent[:0]
		}
	}
}

// ReadLent reads and verifies a publisher's answer to the pull of a piece. It returns nil if the publisher lacks it.
func ReadLent(answers *bufio.Reader, name piece.Name, buf *[piece.MaxStored]byte) ([]byte, error) {
	if has, err := answers.ReadByte(); err != nil || has == 0 {
		return nil, err
	}
	_, stored, err := readPiece(answers, buf)
	if err == nil && piece.Sum(stored) != name {
		return nil, errors.New("the publisher has lent a piece with the wrong bytes")
	}
	return stored, err
}
