package nbd

import (
	"errors"
	"fmt"
	"io"
)

// export is a disk as one client is offered it.
type export struct {
	name      string
	size      int64
	readOnly  bool
	unwritten func() bool
}

// terms are what a client chose during the handshake.
type terms struct {
	structured bool // replies
	allocation bool // it may ask for block status; implies structured
}

type handshake struct {
	terms
	export  export
	padded  bool   // the client did not agree to noZeroes
	option  uint32 // being answered
	replies []byte // to that option, not yet sent
}

// negotiate runs the server's side of the fixed-newstyle handshake, and reads nothing beyond it.
// A client that aborts gives io.EOF.
func negotiate(peer io.ReadWriter, e export) (terms, error) {
	greeting := be.AppendUint64(be.AppendUint64(nil, greetingMagic), optionMagic)
	if _, err := peer.Write(be.AppendUint16(greeting, fixedNewstyle|noZeroes)); err != nil {
		return terms{}, err
	}
	var word [4]byte
	if _, err := io.ReadFull(peer, word[:]); err != nil {
		return terms{}, fmt.Errorf("handshake: %w", err)
	}
	flags := be.Uint32(word[:])
	if flags&^noZeroes != fixedNewstyle {
		return terms{}, fmt.Errorf("handshake: client flags %#x do not ask for fixed-newstyle NBD", flags)
	}
	h := handshake{export: e, padded: flags&noZeroes == 0}
	for {
		done, err := h.next(peer)
		if len(h.replies) > 0 {
			_, sendErr := peer.Write(h.replies)
			err = errors.Join(err, sendErr)
		}
		if err != nil {
			return terms{}, fmt.Errorf("handshake: %w", err)
		}
		if done {
			return h.terms, nil
		}
	}
}

// next reads one option and prepares the replies to it.
func (h *handshake) next(peer io.Reader) (done bool, err error) {
	h.replies = h.replies[:0]
	var header [16]byte
	if _, err := io.ReadFull(peer, header[:]); err != nil {
		return false, err
	}
	if magic := be.Uint64(header[:]); magic != optionMagic {
		return false, fmt.Errorf("an option starts with %#016x, not with the NBD magic number", magic)
	}
	h.option = be.Uint32(header[8:])
	length := be.Uint32(header[12:])
	if length > maxOption {
		h.refuse(repErrTooBig, "an option may have %d bytes at most", maxOption)
		if h.option == optExportName || length > maxPayload {
			h.replies = nil
			return false, fmt.Errorf("option %d has %d bytes, and the limit is %d", h.option, length, maxOption)
		}
		_, err := io.CopyN(io.Discard, peer, int64(length))
		return false, err
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(peer, body); err != nil {
		return false, err
	}
	return h.answer(body)
}

func (h *handshake) answer(body []byte) (done bool, err error) {
	switch h.option {
	case optExportName:
		if !h.names(string(body)) {
			return false, fmt.Errorf("no export is named %.100q", body) // this option has no error reply
		}
		h.replies = h.appendExport(h.replies)
		if h.padded {
			h.replies = append(h.replies, make([]byte, 124)...)
		}
		return true, nil
	case optAbort:
		h.reply(repAck, nil)
		return false, io.EOF
	case optList, optStructuredReply:
		if len(body) > 0 {
			h.refuse(repErrInvalid, "this option takes no data")
			break
		}
		if h.option == optList {
			h.reply(repServer, appendCounted(nil, h.export.name))
		} else {
			h.structured = true
		}
		h.reply(repAck, nil)
	case optInfo, optGo:
		return h.describe(body) && h.option == optGo, nil
	case optListMetaContext, optSetMetaContext:
		h.metaContexts(body)
	default:
		h.refuse(repErrUnsup, "option %d is not supported", h.option)
	}
	return false, nil
}

func (h *handshake) describe(body []byte) (ok bool) {
	name, wanted, ok := cutCounted(body)
	if !ok || len(wanted) < 2 || len(wanted) != 2+2*int(be.Uint16(wanted)) {
		h.refuse(repErrInvalid, "the option's lengths do not add up")
		return false
	}
	if !h.find(name) {
		return false
	}
	h.reply(repInfo, h.appendExport(be.AppendUint16(nil, infoExport)))
	// Clients must ignore information that they did not ask for, so all get the same.
	h.reply(repInfo, append(be.AppendUint16(nil, infoName), h.export.name...))
	sizes := be.AppendUint32(be.AppendUint16(nil, infoBlockSize), 1)
	h.reply(repInfo, be.AppendUint32(be.AppendUint32(sizes, preferredBlock), maxPayload))
	h.reply(repAck, nil)
	return true
}

func (h *handshake) metaContexts(body []byte) {
	listing := h.option == optListMetaContext
	if !listing {
		h.allocation = false // even a refused choice replaces the last one
	}
	name, queries, ok := parseQueries(body)
	switch {
	case !ok:
		h.refuse(repErrInvalid, "the option's lengths do not add up")
	case !listing && !h.structured:
		h.refuse(repErrInvalid, "metadata contexts need structured replies")
	case h.find(name):
		if queries[allocationContext] || listing && (len(queries) == 0 || queries["base:"]) {
			var id uint32 // zero in a list
			if !listing {
				id, h.allocation = allocationID, true
			}
			h.reply(repMetaContext, append(be.AppendUint32(nil, id), allocationContext...))
		}
		h.reply(repAck, nil)
	}
}

func parseQueries(body []byte) (export string, queries map[string]bool, ok bool) {
	export, body, ok = cutCounted(body)
	if !ok || len(body) < 4 {
		return "", nil, false
	}
	count, body := be.Uint32(body), body[4:]
	queries = map[string]bool{}
	for ; count > 0 && ok; count-- {
		var query string
		query, body, ok = cutCounted(body)
		queries[query] = true
	}
	return export, queries, ok && len(body) == 0
}

func (h *handshake) names(name string) bool {
	return name == "" || name == h.export.name || name == Unwritten && h.export.unwritten()
}

// find refuses the option unless it names the export.
func (h *handshake) find(name string) bool {
	if !h.names(name) {
		h.refuse(repErrUnknown, "no export is named %.100q: this socket serves %q", name, h.export.name)
	}
	return h.names(name)
}

func (h *handshake) appendExport(b []byte) []byte {
	flags := uint16(hasFlags | canFlush | canFUA | canMultiConn)
	if h.export.readOnly {
		flags |= isReadOnly
	} else {
		flags |= canTrim | canZero | canFastZero
	}
	if h.structured {
		flags |= canDF
	}
	return be.AppendUint16(be.AppendUint64(b, uint64(h.export.size)), flags)
}

func (h *handshake) reply(kind uint32, body []byte) {
	b := be.AppendUint32(be.AppendUint64(h.replies, optionReplyMagic), h.option)
	h.replies = appendCounted(be.AppendUint32(b, kind), body)
}

func (h *handshake) refuse(kind uint32, format string, args ...any) {
	h.reply(kind, fmt.Appendf(nil, format, args...))
}
