package nbd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"swarmboot/internal/platform/network"
)

// Dial connects to the export that uri names. ctx limits only the connecting and the handshake.
func Dial(ctx context.Context, uri string) (*Client, error) {
	export, path, err := ParseURI(uri)
	if err != nil {
		return nil, err
	}
	conn, err := network.Dial(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	offered, err := chooseExport(conn, export)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("nbd: handshake on %s: %w", path, err)
	}
	_ = conn.(interface{ SetWriteBuffer(int) error }).SetWriteBuffer(sendBuffer) // only for speed
	return newClient(conn, offered), nil
}

// ErrNoExport means that the server has answered, and has no export of that name.
var ErrNoExport = errors.New("the export was refused")

// offer is a server's description of an export.
type offer struct {
	size  int64
	flags uint16 // has hasFlags
}

// chooseExport runs the client's side of the handshake.
func chooseExport(server io.ReadWriter, export string) (offer, error) {
	var greeting [18]byte
	if _, err := io.ReadFull(server, greeting[:]); err != nil {
		return offer{}, err
	}
	if be.Uint64(greeting[:]) != greetingMagic || be.Uint64(greeting[8:]) != optionMagic ||
		be.Uint16(greeting[16:])&fixedNewstyle == 0 {
		return offer{}, errors.New("the server does not speak fixed-newstyle NBD")
	}
	if _, err := server.Write(appendOption(be.AppendUint32(nil, fixedNewstyle), optGo, infoRequest(export))); err != nil {
		return offer{}, err
	}
	var o offer
	for {
		kind, body, err := readOptionReply(server)
		switch {
		case err != nil:
			return offer{}, err
		case kind == repErrUnknown:
			return offer{}, fmt.Errorf("%w: %q", ErrNoExport, body)
		case kind&repError != 0:
			return offer{}, fmt.Errorf("export %q was refused with error %d: %q", export, kind&^repError, body)
		case kind == repInfo && len(body) == 12 && be.Uint16(body) == infoExport && be.Uint64(body[2:]) <= math.MaxInt64:
			o = offer{int64(be.Uint64(body[2:])), be.Uint16(body[10:])}
		case kind == repAck && o.flags&hasFlags == 0:
			return offer{}, errors.New("the server did not describe the export")
		case kind == repAck:
			return o, nil
		}
	}
}

func appendOption(b []byte, option uint32, body []byte) []byte {
	return appendCounted(be.AppendUint32(be.AppendUint64(b, optionMagic), option), body)
}

// infoRequest is the body of an optInfo or optGo that asks for nothing optional.
func infoRequest(export string) []byte { return be.AppendUint16(appendCounted(nil, export), 0) }

func readOptionReply(server io.Reader) (kind uint32, body []byte, err error) {
	var header [20]byte
	if _, err := io.ReadFull(server, header[:]); err != nil {
		return 0, nil, err
	}
	length := be.Uint32(header[16:])
	if be.Uint64(header[:]) != optionReplyMagic || length > maxOption {
		return 0, nil, errors.New("malformed reply to an option")
	}
	body = make([]byte, length)
	_, err = io.ReadFull(server, body)
	return be.Uint32(header[12:]), body, err
}
