// Floor measures what a network and TLS alone allow an origin in a cold storm. It answers each small request with a
// piece's worth of bytes from memory, and does nothing else. journal/inlets.md has its figures.
//
//	floor -listen :7500 [-key FILE]                   on the origin: prints MB/s and CPU-s a GB every second
//	floor -to ORIGIN:7500 -depth 5 [-key FILE]        on each host: one link, with that many requests in flight
package main

import (
	"bufio"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/wire"
)

const (
	answerSize = 24 << 10 // a private read's average piece
	maxBatch   = 32       // answers in one write
)

var (
	listen  = flag.String("listen", "", "serve on this address")
	to      = flag.String("to", "", "ask this address")
	keyFile = flag.String("key", "", "use TLS, with this key file")
	depth   = flag.Int("depth", 5, "requests in flight")
	away    = flag.Duration("away", 8*time.Millisecond, "mean time from an answer to the next request; 0 with a large depth is a bulk stream")
	gather  = flag.Duration("gather", 0, "how long requests wait for each other")
	lasting = flag.Duration("for", 5*time.Second, "how long to ask")
)

func main() {
	flag.Parse()
	if *listen != "" {
		serve()
	} else {
		ask()
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// buffered lets a batch's TLS records leave in one write, as a link's do.
type buffered struct {
	net.Conn
	out *bufio.Writer
}

func (b buffered) Write(p []byte) (int, error) { return b.out.Write(p) }

func (b buffered) Read(p []byte) (int, error) {
	if err := b.out.Flush(); err != nil {
		return 0, err
	}
	return b.Conn.Read(p)
}

func serve() {
	listener := must(net.Listen("tcp", *listen))
	secure := func(conn net.Conn) net.Conn { return conn }
	if *keyFile != "" {
		config := must(must(keys.Load(*keyFile)).Server(keys.Origin))
		secure = func(conn net.Conn) net.Conn {
			return tls.Server(buffered{conn, bufio.NewWriterSize(conn, (maxBatch+1)*answerSize)}, config)
		}
	}
	var sent atomic.Int64
	go report(&sent)
	answers := make([]byte, maxBatch*answerSize)
	for {
		go answer(secure(must(listener.Accept())), answers, &sent)
	}
}

func answer(conn net.Conn, answers []byte, sent *atomic.Int64) {
	defer conn.Close()
	requests := make([]byte, maxBatch*wire.HeaderSize)
	for unanswered := 0; ; unanswered %= wire.HeaderSize {
		n, err := conn.Read(requests)
		unanswered += n
		if err == nil {
			n, err = conn.Write(answers[:unanswered/wire.HeaderSize*answerSize])
		}
		if err != nil {
			return
		}
		sent.Add(int64(n))
	}
}

func report(sent *atomic.Int64) {
	var before time.Duration
	for now := range time.Tick(time.Second) {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong argument
		used := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		if bytes := float64(sent.Swap(0)); bytes > 0 {
			fmt.Printf("%d %.0f MB/s %.2f CPU-s/GB\n", now.Unix(), bytes/1e6, float64(used-before)/bytes)
		}
		before = used
	}
}

func ask() {
	conn := must(net.Dial("tcp", *to))
	if *keyFile != "" {
		conn = tls.Client(conn, must(must(keys.Load(*keyFile)).Client(keys.Node, keys.Origin)))
	}
	due := make(chan struct{}, *depth)
	// In a storm, an answer does not cause the next request on its own link, so each request comes at a time of its own.
	askLater := func() { time.AfterFunc(time.Duration(rand.ExpFloat64()*float64(*away)), func() { due <- struct{}{} }) }
	go func() {
		for range due {
			time.Sleep(*gather)
			n := 1 + len(due)
			for range n - 1 {
				<-due
			}
			must(conn.Write(make([]byte, n*wire.HeaderSize)))
		}
	}()
	for range *depth {
		askLater()
	}
	piece := make([]byte, answerSize)
	for end := time.Now().Add(*lasting); time.Now().Before(end); askLater() {
		must(io.ReadFull(conn, piece))
	}
}
