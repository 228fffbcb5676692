// Askers loads one origin as a cold storm does: it asks for a random part of an image's pieces, each once, over many links.
// It checks every piece, and prints the bytes, the seconds and the waits as JSON. bench/coldstore.sh runs it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/must"
)

var (
	origin  = flag.String("origin", "", "the origin's address")
	keyFile = flag.String("key", "", "the farm's key")
	folder  = flag.String("store", "", "the origin's store, for the pieces' names")
	image   = flag.String("image", "", "the image's name")
	part    = flag.Float64("part", 1, "the part of the pieces to ask for")
	links   = flag.Int("links", 200, "links")
	depth   = flag.Int("depth", 5, "requests in flight on each link")
)

// storm is the requests of all links.
type storm struct {
	unasked    chan piece.Ref
	unanswered sync.WaitGroup

	mu    sync.Mutex
	asked map[piece.Name]time.Time
	waits []float64 // in milliseconds
	bytes int
}

func main() {
	flag.Parse()
	refs := choosePieces()
	s := &storm{unasked: make(chan piece.Ref, len(refs)), asked: map[piece.Name]time.Time{}}
	for _, ref := range refs {
		s.unasked <- ref
	}
	close(s.unasked)
	s.unanswered.Add(len(refs))
	callers := make([]*link.Caller, *links)
	for i := range callers {
		callers[i] = s.connect()
	}
	began := time.Now()
	for _, caller := range slices.Repeat(callers, *depth) {
		s.ask(caller)
	}
	s.unanswered.Wait()
	took := time.Since(began)
	slices.Sort(s.waits)
	must.Do(json.NewEncoder(os.Stdout).Encode(map[string]any{
		"bytes": s.bytes, "seconds": took.Seconds(), "median_ms": s.waits[len(refs)/2], "p99_ms": s.waits[len(refs)*99/100],
	}))
}

func choosePieces() []piece.Ref {
	st := must.Get(store.Open(vfs.OS, *folder))
	defer st.Close()
	record, distinct := must.Get(st.Image(*image)), map[piece.Ref]bool{}
	must.Do(index.New(st, record.Digest, record.Size).Walk(context.Background(), piece.Bulk, nil, func(e index.Entry) error {
		distinct[e.Ref] = true
		return nil
	}))
	refs := slices.Collect(maps.Keys(distinct))
	rand.Shuffle(len(refs), func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
	return refs[:int(*part*float64(len(refs)))]
}

func (s *storm) connect() *link.Caller {
	ring, caller, greeted := must.Get(keys.Load(*keyFile)), link.NewCaller(), make(chan struct{})
	go func() {
		log.Fatal(caller.Run(context.Background(), "", *origin, ring, must.Get(ring.Client(keys.Node, keys.Origin)), func(m *wire.Message) {
			switch m.Kind {
			case wire.Hello:
				close(greeted)
			case wire.Piece:
				s.ask(caller)
				s.take(m)
			case wire.Refuse:
				log.Fatal("the origin refused ", m.Name)
			default:
			}
		}))
	}()
	<-greeted
	return caller
}

func (s *storm) ask(caller *link.Caller) {
	if ref, ok := <-s.unasked; ok {
		s.mu.Lock()
		s.asked[ref.Name] = time.Now()
		s.mu.Unlock()
		caller.Send(&wire.Message{Kind: wire.Ask, Name: ref.Name, Size: ref.Size, Mode: wire.Insist, Guest: wire.Guest(ref.Name.Key())})
	}
}

func (s *storm) take(m *wire.Message) {
	if piece.Sum(m.Data) != m.Name {
		log.Fatal("the origin sent wrong bytes for ", m.Name)
	}
	s.mu.Lock()
	s.bytes += len(m.Data)
	s.waits = append(s.waits, time.Since(s.asked[m.Name]).Seconds()*1000)
	s.mu.Unlock()
	piece.Recycle(m.Data)
	s.unanswered.Done()
}
