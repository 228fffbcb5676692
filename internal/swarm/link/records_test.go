package link

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"testing/iotest"

	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/must"
)

// session returns the two ends of a new TLS session.
func session(t *testing.T) (caller, server *tls.Conn) {
	ring := must.Get(keys.Generate())
	near, far := net.Pipe()
	caller = tls.Client(&socket{Conn: near}, must.Get(ring.Client(keys.Node, keys.Node)))
	server = tls.Server(&socket{Conn: far}, must.Get(ring.Server(keys.Node)))
	shaken := make(chan error)
	go func() { shaken <- server.Handshake() }()
	must.Pass(t, errors.Join(caller.Handshake(), <-shaken))
	return caller, server
}

// seal returns what each write puts on the wire.
func seal(r *records, writes ...[]byte) (sealed [][]byte) {
	for _, p := range writes {
		r.socket.gather()
		must.Get(r.Write(p))
		sealed = append(sealed, *r.socket.batch)
	}
	return sealed
}

type arriving struct {
	net.Conn
	from io.Reader
}

func (a arriving) Read(p []byte) (int, error) { return a.from.Read(p) }

func (r *records) fedBy(from io.Reader) *records {
	r.socket = &socket{Conn: arriving{from: from}}
	return r
}

func TestRecordsCarryAnyWritesToAnyReadsAcrossChangesOfKey(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	sizes := []int{1, 52, 4076, 4077, 30_000, readAhead - 20, readAhead, maxRecord, maxRecord + 1}
	for _, chop := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.DataErrReader, iotest.OneByteReader, func(r io.Reader) io.Reader { return r }} {
		caller, server := session(t)
		var writes [][]byte
		for range 30 {
			writes = append(writes, make([]byte, sizes[random.IntN(len(sizes))]))
			must.Get(source.Read(writes[len(writes)-1]))
		}
		out, in := newRecords(caller, true), newRecords(server, false)
		for _, s := range []*sealing{&out.out, &in.in} {
			_, _, err := s.next(0)
			must.Pass(t, err)
			s.left = 1 << 20
		}
		in.fedBy(chop(bytes.NewReader(slices.Concat(seal(out, writes...)...))))
		for want := slices.Concat(writes...); len(want) > 0; {
			got := make([]byte, min(sizes[random.IntN(len(sizes))], len(want)))
			if _, err := io.ReadFull(in, got); err != nil || !bytes.HasPrefix(want, got) {
				t.Fatalf("wrong bytes %d before the end: %v", len(want), err)
			}
			want = want[len(got):]
		}
		if _, err := in.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || in.large != nil || in.in.keys != 2 {
			t.Errorf("at the end it holds %d bytes, has made %d keys, and says %v", len(in.large), in.in.keys, err)
		}
	}
}

func TestRecordsHideTheirBytesAndRefuseAnyChange(t *testing.T) {
	caller, server := session(t)
	stranger, _ := session(t)
	text := []byte("the bytes of a piece")
	sent := seal(newRecords(caller, true), text, text)
	if bytes.Contains(sent[0], text) || bytes.Equal(sent[0], sent[1]) {
		t.Errorf("the same text was sent as %x and %x", sent[0], sent[1])
	}
	changed := map[string][]byte{
		"a record left out": sent[1],
		"a record repeated": slices.Concat(sent[0], sent[0]),
		"the other way":     slices.Concat(seal(newRecords(server, false), text, text)...),
		"another session":   slices.Concat(seal(newRecords(stranger, true), text, text)...),
	}
	for bit := range 8 * len(sent[0]) {
		flipped := slices.Concat(sent[0], sent[1], make([]byte, maxRecord))
		flipped[bit/8] ^= 1 << (bit % 8)
		changed[fmt.Sprint("bit ", bit)] = flipped
	}
	for name, wire := range changed {
		_, err := io.ReadFull(newRecords(server, false).fedBy(bytes.NewReader(wire)), make([]byte, 2*len(text)))
		if !errors.Is(err, errBadRecord) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// N3302. Go reads the processor's features as a program starts, so the test runs itself again without them.
func TestALinkUsesRecordsOnlyWithInstructionsForAES(t *testing.T) {
	const noAES = "cpu.aes=off"
	if os.Getenv("GODEBUG") != noAES {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "GODEBUG="+noAES)
		if out, err := again.CombinedOutput(); err != nil {
			t.Errorf("without them: %v\n%s", err, out)
		}
	}
	caller, server := session(t)
	served := make(chan io.ReadWriter)
	go func() {
		_, stream, _ := welcome(server, "", "") // a failure leaves the caller without a greeting
		served <- stream
	}()
	_, called, err := greet(caller, wire.Message{Records: true})
	must.Pass(t, err)
	suite := caller.ConnectionState().CipherSuite
	for _, stream := range []io.ReadWriter{called, <-served} {
		if _, own := stream.(*records); own != (suite == tls.TLS_AES_128_GCM_SHA256) {
			t.Errorf("a session with %s is carried by %T", tls.CipherSuiteName(suite), stream)
		}
	}
}
