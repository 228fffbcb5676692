package direct

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/link"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A disk is how an origin reads a piece.
type disk func(piece.Name) ([]byte, error)

var pieces = func() map[piece.Name][]byte {
	all := map[piece.Name][]byte{}
	for i := range 100 {
		stored := fmt.Append([]byte{byte(piece.Raw)}, i)
		all[piece.Sum(stored)] = stored
	}
	return all
}()

func sound(name piece.Name) ([]byte, error) { return pieces[name], nil }
func lying(piece.Name) ([]byte, error)      { return []byte("other bytes"), nil }
func empty(piece.Name) ([]byte, error)      { return nil, fs.ErrNotExist }

func hung(t *testing.T) disk {
	return func(piece.Name) ([]byte, error) {
		<-t.Context().Done()
		return nil, fs.ErrClosed
	}
}

// open serves each disk from a real origin's piece server, and returns a reader's source.
func open(t *testing.T, timeout time.Duration, disks ...disk) *Source {
	var origins []pieceserver.Config
	for _, read := range disks {
		origins = append(origins, pieceserver.Config{Read: read})
	}
	source, _ := openWithServers(t, timeout, origins...)
	return source
}

func openWithServers(t *testing.T, timeout time.Duration, origins ...pieceserver.Config) (_ *Source, servers []*pieceserver.Server) {
	farm, log := must.Get(keys.Generate()), slog.New(slog.DiscardHandler)
	config := Config{Keys: must.Get(farm.Issue(keys.Reader)), Role: keys.Reader, Stall: 300 * time.Millisecond, Timeout: timeout, Log: log}
	for _, origin := range origins {
		origin.Log = log
		server, serverTLS := pieceserver.New(origin), must.Get(farm.Server(keys.Origin))
		serverTLS.NextProtos = []string{link.Protocol}
		listener := link.Listen(must.Get(network.Listen("tcp", "127.0.0.1:0")), farm, serverTLS)
		t.Cleanup(func() { listener.Close(); server.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go server.ServeConn(conn.(*tls.Conn))
			}
		}()
		config.Origins = append(config.Origins, listener.Addr().String())
		servers = append(servers, server)
	}
	source := must.Get(Open(config))
	t.Cleanup(source.Close)
	return source, servers
}

// getAll asks for every piece twice at once, and returns one of the errors.
func getAll(t *testing.T, source *Source) error {
	var all sync.WaitGroup
	failures := make(chan error, 2*len(pieces))
	for name, want := range pieces {
		for range 2 {
			all.Go(func() {
				got, err := source.Get(t.Context(), piece.Ref{Name: name}, piece.Need{Urgency: piece.Idle})
				if err != nil {
					failures <- err
				} else if !bytes.Equal(got, want) {
					t.Errorf("got %q, want %q", got, want)
				}
			})
		}
	}
	all.Wait()
	close(failures)
	return <-failures
}

func TestOneSoundOriginIsEnough(t *testing.T) {
	for name, faulty := range map[string]disk{"lying": lying, "empty": empty, "hung": nil} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				if faulty == nil {
					faulty = hung(t)
				}
				// The sound origin is of no use until the faulty one has been asked, so that the fault is always met.
				asked := make(chan struct{})
				meet := sync.OnceFunc(func() { close(asked) })
				must.Pass(t, getAll(t, open(t, time.Hour,
					func(name piece.Name) ([]byte, error) { meet(); return faulty(name) },
					func(name piece.Name) ([]byte, error) { <-asked; return sound(name) })))
			})
		})
	}
}

func TestAPieceThatNoOriginHasFailsForGood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if err := getAll(t, open(t, time.Hour, lying, empty)); !errors.Is(err, ErrNoCopy) || retry.Worthwhile(err) {
			t.Errorf("got %v", err)
		}
	})
}

func TestSilenceIsWorthAnotherTry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		recovered := make(chan struct{})
		source := open(t, time.Second, func(name piece.Name) ([]byte, error) { <-recovered; return sound(name) })
		if err := getAll(t, source); !retry.Worthwhile(err) {
			t.Errorf("got %v", err)
		}
		close(recovered)
		patiently.Until(t, "the same source supplies pieces again", func() bool { return getAll(t, source) == nil })
	})
}

func TestAPauseOfTheReaderIsNotTheOriginsSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cause error
		s := &Source{config: Config{Timeout: 3 * time.Second}, life: t.Context(), giveUp: func(err error) { cause = err }}
		s.wanted.ask()
		time.Sleep(time.Hour)
		for seconds := 1; seconds <= 4; seconds++ {
			s.countSilence(time.Second)
			if (cause != nil) != (seconds > 3) {
				t.Fatalf("%d s after the pause, the reads' error is %v", seconds, cause)
			}
		}
	})
}

func TestAnOriginThatLackedAPieceIsAskedAgainWhileAnotherIsAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var asked sync.Map
		late := func(name piece.Name) ([]byte, error) {
			if _, again := asked.LoadOrStore(name, nil); !again {
				return empty(name)
			}
			return sound(name)
		}
		source, servers := openWithServers(t, 20*time.Second, pieceserver.Config{Read: late}, pieceserver.Config{Read: hung(t)})
		servers[1].Close()
		must.Pass(t, getAll(t, source))
	})
}
