// Tagstorm measures the lookups of a storm of attaches by tag, while the tag moves and the log's leader fails halfway.
// Two origins and a witness are real processes on loopback. The hosts are stand-ins that check in and look up as nodes do, and make no disks.
//
//	unshare --net sh -c 'ip link set lo up && go run ./bench/tagstorm -bin PATH_TO_SWARMBOOT'
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/upload"
)

var (
	binary   = flag.String("bin", "swarmboot", "the program")
	hosts    = flag.Int("hosts", 1000, "how many hosts")
	attaches = flag.Int("attaches", 16000, "how many lookups begin in one second")
	fault    = flag.String("fault", "kill", "what happens to the leader: kill, pause or none")
)

const images = 64 // the tag moves through these in turn, ten times a second

var members = []string{"127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"} // the witness is last

type farm struct {
	dir     string
	ring    *keys.Ring
	daemons [3]*exec.Cmd
	moved   atomic.Int64 // the image of the latest move that has returned
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	f := &farm{}
	f.dir, err = os.MkdirTemp("", "tagstorm")
	if err != nil {
		return err
	}
	defer os.RemoveAll(f.dir)
	f.ring, err = keys.Generate()
	if err != nil {
		return err
	}
	defer f.stop(0, 1, 2)
	if err := errors.Join(f.ring.Save(f.path("key")), f.start(0), f.start(1), f.start(2)); err != nil {
		return err
	}
	operator, err := originclient.NewClient(members[:2], f.ring, keys.Publisher)
	if err != nil {
		return err
	}
	defer operator.Close()
	victim, err := f.prepare(ctx, operator)
	if err != nil {
		return err
	}
	clients, err := f.join(ctx)
	if err != nil {
		return err
	}
	return f.storm(ctx, operator, clients, victim)
}

func (f *farm) path(name ...any) string { return filepath.Join(f.dir, fmt.Sprint(name...)) }

func (f *farm) start(i int) error {
	out, err := os.Create(f.path("log", i))
	if err != nil {
		return err
	}
	defer out.Close()
	f.daemons[i] = exec.Command(*binary, [...]string{"origin", "origin", "witness"}[i], "--store", f.path("store", i), "--listen", members[i],
		"--peers", strings.Join(members, ","), "--key", f.path("key"), "--monitor", "off")
	f.daemons[i].Stderr = out
	return f.daemons[i].Start()
}

func (f *farm) stop(which ...int) {
	for _, i := range which {
		if daemon := f.daemons[i]; daemon != nil && daemon.Process != nil {
			_, _ = daemon.Process.Kill(), daemon.Wait() // it may be dead already
		}
	}
}

// persist repeats a call as a node's resolver does.
func persist(ctx context.Context, call func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	err, backoff := call(), retry.Backoff{Pause: 50 * time.Millisecond, Max: 500 * time.Millisecond}
	for retry.Worthwhile(err) && retry.Sleep(ctx, backoff.Next()) {
		err = call()
	}
	return err
}

func move(ctx context.Context, operator *originclient.Client, image int64) error {
	return persist(ctx, func() error {
		_, err := operator.Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: fmt.Sprint(image)}}, 0)
		return err
	})
}

// prepare publishes the images, and restarts the leader until an origin leads, which is the harder case. It returns that member.
func (f *farm) prepare(ctx context.Context, operator *originclient.Client) (int, error) {
	for i := range images {
		err := persist(ctx, func() error {
			_, err := publish.Run(ctx, publish.Config{Name: fmt.Sprint(i), Stream: bytes.NewReader(bytes.Repeat([]byte{byte(i + 1)}, 4096)),
				To: func(ctx context.Context) (publish.Destination, error) {
					return upload.Start(ctx, operator, upload.Options{})
				}})
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	for {
		if err := move(ctx, operator, 0); err != nil {
			return 0, err
		}
		text, err := os.ReadFile(f.path("log", 2))
		leaders := regexp.MustCompile(`leader=(\S+)`).FindAllSubmatch(text, -1)
		if err == nil && len(leaders) > 0 {
			i := slices.Index(members, string(leaders[len(leaders)-1][1]))
			if i < 2 {
				return i, nil
			}
			f.stop(i)
			err = errors.Join(move(ctx, operator, 0), f.start(i))
		}
		if err != nil || !retry.Sleep(ctx, time.Second) {
			return 0, errors.Join(err, ctx.Err())
		}
	}
}

// join checks the hosts in, and returns once each has the whole roster.
func (f *farm) join(ctx context.Context) (clients []*originclient.Client, _ error) {
	quiet := slog.New(slog.DiscardHandler)
	var joining sync.WaitGroup
	for i := range *hosts {
		client, err := originclient.NewClient(members[:2], f.ring, keys.Node)
		if err != nil {
			return nil, err
		}
		addr := fmt.Sprintf("host%d.invalid:1", i)
		client.SpeakFor(identity.Open(identity.Config{FS: vfs.OS, Path: f.path("host", i), Location: identity.Location{Addr: addr}, Log: quiet, VMs: func() []piece.Name { return nil }}))
		joining.Add(1)
		joined := sync.OnceFunc(joining.Done)
		context.AfterFunc(ctx, joined)
		go client.Follow(ctx, originclient.Follower{Self: grid.Member{Addr: addr}, Log: quiet, OnRoster: func(roster []grid.Member) {
			if len(roster) == *hosts {
				joined()
			}
		}})
		clients = append(clients, client)
	}
	joining.Wait()
	retry.Sleep(ctx, 2*time.Second)
	return clients, ctx.Err()
}

func (f *farm) storm(ctx context.Context, operator *originclient.Client, clients []*originclient.Client, victim int) error {
	moving, stopMoving := context.WithCancel(ctx)
	var mover, lookups sync.WaitGroup
	var slowestMove time.Duration
	mover.Go(func() {
		for image := int64(1); image < images && retry.Sleep(moving, 100*time.Millisecond); image++ {
			if began := time.Now(); move(ctx, operator, image) == nil {
				f.moved.Store(image)
				slowestMove = max(slowestMove, time.Since(began))
			}
		}
	})
	if signal, fails := map[string]os.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[*fault]; fails {
		time.AfterFunc(time.Second/2, func() { _ = f.daemons[victim].Process.Signal(signal) })
	}
	var stale, failed atomic.Int64
	took, began := make([]time.Duration, *attaches), time.Now()
	for i := range took {
		due := began.Add(time.Second * time.Duration(i) / time.Duration(len(took)))
		time.Sleep(time.Until(due))
		lookups.Go(func() {
			least := f.moved.Load()
			var image originclient.Image
			err := persist(ctx, func() (err error) {
				image, err = clients[i%len(clients)].Resolve(ctx, catalog.Ref{Name: "latest"})
				return err
			})
			took[i] = time.Since(due)
			if got, _ := strconv.ParseInt(image.Name, 10, 64); err != nil {
				failed.Add(1)
			} else if got < least || image.Unsure {
				stale.Add(1)
			}
		})
	}
	lookups.Wait()
	stopMoving()
	mover.Wait()
	slices.Sort(took)
	fmt.Printf("%d lookups: %d stale, %d failed; median %.3f s, slowest %.3f s; %d moves, the slowest %.3f s\n",
		len(took), stale.Load(), failed.Load(), took[len(took)/2].Seconds(), took[len(took)-1].Seconds(), f.moved.Load(), slowestMove.Seconds())
	if stale.Load()+failed.Load() > 0 {
		return errors.New("some lookups were stale or failed")
	}
	return nil
}
