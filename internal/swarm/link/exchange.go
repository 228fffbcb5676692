package link

import (
	"crypto/tls"
	"sync"

	"swarmboot/internal/swarm/wire"
)

// maxHold is how much a reader takes in, without a pause, before it writes what has become due.
// It bounds an answer's wait: at 1 Gb/s, this much arrives in 2 ms.
const maxHold = 256 << 10

// exchange is one end of a link. Its reader handles all that has arrived and then writes the
// answers itself, in one go: waking another thread would cost more than most of them do.
// Its writer takes what others send meanwhile, and whatever would make the reader wait.
type exchange struct {
	conn *tls.Conn
	out  *outbox
	// writePieces, if set, adds to a batch after its small messages.
	writePieces func() error

	writing sync.Mutex // held for a batch, so that its messages are not mixed with another's
	frames  []byte     // scratch space, for whoever holds writing
	others  Round      // the reader's: what its messages have given other links to write
	unread  int        // the reader's: what is left of maxHold, or 0 while it does not hold the outbox
}

// newExchange takes over a connection that has been greeted. It must be called by the goroutine that will run it.
func newExchange(conn *tls.Conn, out *outbox) *exchange {
	e := &exchange{conn: conn, out: out}
	e.socket().adopt(e.answer)
	return e
}

func (e *exchange) socket() *socket { return e.conn.NetConn().(*socket) }

// run hands each arriving message to receive, until either direction fails. It closes the connection.
func (e *exchange) run(receive func(*wire.Message)) error {
	readEnded, writeEnded := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(writeEnded)
		defer e.socket().Close()
		for err := error(nil); err == nil; {
			select {
			case <-readEnded:
				return
			case <-e.out.ready:
				e.writing.Lock()
				_, err = e.sendBatch(true)
				e.writing.Unlock()
			}
		}
	}()
	decoder := wire.Decoder{From: e.conn}
	var m wire.Message
	err := decoder.Read(&m)
	for ; err == nil; err = decoder.Read(&m) {
		if e.unread == 0 {
			e.unread = maxHold
			e.out.hold(true)
		}
		receive(&m)
		e.unread -= wire.HeaderSize + m.TailSize()
		if e.unread <= 0 || m.Kind == wire.Mark {
			e.answer() // an ack is timed, so it cannot wait
		}
	}
	e.others.Deliver()
	close(readEnded)
	e.socket().Close()
	<-writeEnded
	return err
}

// Round is for the link's reader, which delivers it once it has handled all that has arrived. So what arrives together is passed on together.
func (e *exchange) Round() *Round { return &e.others }

// answer is the reader's turn to write.
func (e *exchange) answer() {
	e.unread = 0
	e.others.Deliver()
	if e.out.hold(false) {
		e.writeNow()
	}
}

// writeNow writes a batch on the calling goroutine. It leaves any wait or error to the writer.
func (e *exchange) writeNow() {
	done := e.writing.TryLock()
	if done {
		done, _ = e.sendBatch(false)
		e.writing.Unlock()
	}
	if !done {
		e.out.wakeWriter()
	}
}

// sendBatch sends the rest of the last batch and then one more, and reports whether all of it has left.
func (e *exchange) sendBatch(wait bool) (done bool, err error) {
	socket := e.socket()
	done, err = socket.flush(wait)
	if !done {
		return false, err
	}
	socket.gather()
	e.frames, err = e.out.take(e.frames[:0])
	if err == nil {
		_, err = e.conn.Write(e.frames)
	}
	if err == nil && e.writePieces != nil {
		err = e.writePieces()
	}
	if err != nil {
		return false, err
	}
	return socket.flush(wait)
}
