package nbd

import (
	"io"
	"net"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

const timeout = 30 * time.Second // turns a hang into a failure

// wire is a client that sends exactly what a test says.
type wire struct {
	net.Conn
	t testing.TB
}

func (f *fixture) connect(t testing.TB) wire {
	t.Helper()
	conn, err := net.Dial("unix", f.socket)
	must.Pass(t, err)
	t.Cleanup(func() { conn.Close() })
	must.Pass(t, conn.SetDeadline(time.Now().Add(timeout)))
	w := wire{conn, t}
	w.take(18)
	return w
}

func (f *fixture) greet(t testing.TB) wire {
	w := f.connect(t)
	w.put(be.AppendUint32(nil, fixedNewstyle|noZeroes))
	return w
}

// transmit finishes the handshake, if structured with block status too.
func (f *fixture) transmit(t testing.TB, structured bool) wire {
	w := f.greet(t)
	if structured {
		w.option(optStructuredReply, nil)
		w.option(optSetMetaContext, metaRequest("vm", allocationContext))
	}
	w.option(optGo, infoRequest("vm"))
	return w
}

func metaRequest(export string, queries ...string) []byte {
	b := be.AppendUint32(appendCounted(nil, export), uint32(len(queries)))
	for _, query := range queries {
		b = appendCounted(b, query)
	}
	return b
}

func (w wire) put(b []byte) {
	w.t.Helper()
	_, err := w.Write(b)
	must.Pass(w.t, err)
}

func (w wire) take(n int) []byte {
	w.t.Helper()
	b := make([]byte, n)
	_, err := io.ReadFull(w, b)
	must.Pass(w.t, err)
	return b
}

// option returns the kinds of all the replies to an option.
func (w wire) option(option uint32, body []byte) (kinds []uint32) {
	w.t.Helper()
	w.put(appendOption(nil, option, body))
	for {
		kind, _, err := readOptionReply(w)
		must.Pass(w.t, err)
		if kinds = append(kinds, kind); kind == repAck || kind&repError != 0 {
			return kinds
		}
	}
}

func (r request) withPayload() []byte {
	if r.command == cmdWrite {
		return append(r.append(nil), make([]byte, r.length)...)
	}
	return r.append(nil)
}

// reply reads one reply. The body of a simple one stays unread.
func (w wire) reply() (cookie uint64, code Errno, body []byte) {
	w.t.Helper()
	header := w.take(simpleReplySize)
	cookie = be.Uint64(header[8:])
	if be.Uint32(header) == simpleMagic {
		return cookie, Errno(be.Uint32(header[4:])), nil
	}
	body = w.take(int(be.Uint32(w.take(4))))
	if be.Uint16(header[6:]) == chunkError {
		return cookie, Errno(be.Uint32(body)), body[6:]
	}
	return cookie, 0, body
}

func (w wire) expect(cookie uint64, code Errno) []byte {
	w.t.Helper()
	gotCookie, gotCode, body := w.reply()
	if gotCookie != cookie || gotCode != code {
		w.t.Fatalf("request %d got error %d; want request %d to get %d", gotCookie, gotCode, cookie, code)
	}
	return body
}

func (w wire) expectEnd() {
	w.t.Helper()
	if rest, err := io.ReadAll(w); len(rest) > 0 || err != nil && !device.IsDeparture(err) {
		w.t.Fatalf("got %d bytes and %v; want the connection's end", len(rest), err)
	}
}

var eventually = poll.Wait{Limit: timeout, Every: time.Millisecond}.Until

// logged waits for the clients to be gone, stops the server and returns its log.
func (f *fixture) logged(t testing.TB) string {
	t.Helper()
	eventually(t, "the server lets go of its clients", func() bool { return f.Clients() == 0 })
	must.Pass(t, f.Close())
	return f.log.String()
}
