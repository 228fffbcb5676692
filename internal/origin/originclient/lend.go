package originclient

import (
	"bufio"
	"context"
	"io"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
)

// Gather spares the publisher from sending again the pieces that it has lent. The origin keeps none that it pulls later.
func (u Upload) Gather(ctx context.Context, lent []piece.Name) error {
	return u.tell(ctx, originapi.PathGather, lent)
}

// Lend answers the origin's pulls with what find returns, which is nil for a piece that it lacks.
// It returns once the origin listens, and serve then runs until ctx ends or the connection breaks.
func (u Upload) Lend(ctx context.Context, find func(piece.Name) ([]byte, error)) (serve func() error, _ error) {
	body, answers := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	reply, err := u.client.post(ctx, u.origin, u.path(originapi.PathLend), body)
	if err != nil {
		return nil, err
	}
	return func() error {
		defer reply.Close()
		return u.answerPulls(bufio.NewReader(reply), answers, find)
	}, nil
}

func (u Upload) answerPulls(wanted *bufio.Reader, answers io.Writer, find func(piece.Name) ([]byte, error)) error {
	var name piece.Name
	var unsent []byte
	for {
		if _, err := io.ReadFull(wanted, name[:]); err != nil {
			return u.client.unreachable(u.origin, err)
		}
		if stored, err := find(name); err != nil {
			return err
		} else if stored == nil {
			unsent = append(unsent, 0)
		} else {
			unsent = originapi.AppendPiece(append(unsent, 1), name, stored)
		}
		if wanted.Buffered() < len(name) || len(unsent) >= piece.MaxStored {
			_, _ = answers.Write(unsent) // it fails only if the request has, which the next read reports
			unsent = unsent[:0]
		}
	}
}
