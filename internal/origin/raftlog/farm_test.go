package raftlog_test

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs/crashfs"
)

// timeout bounds waits for what must happen. It is long, since the machine may be busy.
const timeout = 30 * time.Second

// words is a Machine whose commands are "word=value".
type words struct {
	mu     sync.Mutex
	values map[string]string
}

func (w *words) Apply(_ uint64, command []byte) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	word, value, _ := strings.Cut(string(command), "=")
	w.values[word] = value
	return command
}

func (w *words) Snapshot() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	data, _ := json.Marshal(w.values)
	return data
}

func (w *words) Restore(snapshot []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.values = nil
	return json.Unmarshal(snapshot, &w.values)
}

func (w *words) Changes() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return uint64(len(w.values))
}

func (w *words) Format() int             { return 0 }
func (w *words) Pardons() uint64         { return 0 }
func (w *words) Mark() string            { return "" }
func (w *words) HoldsChange(string) bool { return true }
func (w *words) LacksChange(string) bool { return false }

func (w *words) get(word string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.values[word]
}

// foundWords adds the seeds, which are commands, to the previous state.
func foundWords(previous []byte, seeds map[string][]byte) ([]byte, error) {
	w := &words{values: map[string]string{}}
	if previous != nil {
		if err := w.Restore(previous); err != nil {
			return nil, err
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(seeds)) {
		if string(seeds[addr]) == "unfit" {
			return nil, errors.New("a seed is unfit")
		} else if seeds[addr] != nil {
			w.Apply(0, seeds[addr])
		}
	}
	return w.Snapshot(), nil
}

// farm runs members in this process. An address is a member's name, in either case.
type farm struct {
	t       testing.TB
	mu      sync.Mutex
	running map[string]*origin
	paused  map[string]bool
	disks   map[string]*crashfs.FS
	seeds   map[string]string
}

type origin struct {
	*raftlog.Log
	*words
	t testing.TB
}

func newFarm(t testing.TB) *farm {
	return &farm{t: t, running: map[string]*origin{}, paused: map[string]bool{}, disks: map[string]*crashfs.FS{}, seeds: map[string]string{}}
}

func (f *farm) disk(name string) *crashfs.FS {
	if f.disks[name] == nil {
		f.disks[name] = crashfs.New(1)
	}
	return f.disks[name]
}

func (f *farm) start(name string, peers ...string) *origin {
	f.t.Helper()
	log := slog.New(slog.DiscardHandler)
	if os.Getenv("RAFT_LOG") != "" {
		log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("self", name)
	}
	o := &origin{words: &words{}, t: f.t}
	var err error
	o.Log, err = raftlog.Open(raftlog.Config{
		Peers: peers, FS: f.disk(name), Dir: "/store", Machine: o.words, Found: foundWords, Log: log,
		NewMachine: func() raftlog.Machine { return &words{} },
		Seed: func() []byte {
			if f.seeds[name] == "" {
				return nil
			}
			return []byte(f.seeds[name])
		},
		Call: func(ctx context.Context, addr string, request []byte) ([]byte, error) {
			addr = strings.ToLower(addr)
			f.mu.Lock()
			to, paused := f.running[addr], f.paused[addr] || f.paused[name]
			f.mu.Unlock()
			if paused {
				ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
				defer cancel()
				<-ctx.Done()
				return nil, ctx.Err()
			} else if to == nil {
				return nil, errors.New("connection refused")
			}
			return to.Serve(ctx, request)
		},
	})
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { o.Close() })
	f.mu.Lock()
	defer f.mu.Unlock()
	f.running[name] = o
	return o
}

// startAll starts members that all list one another, and waits until all vote.
func (f *farm) startAll(names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.start(name, names...)
	}
	f.awaitVoters(names...)
}

func (f *farm) get(name string) *origin {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.running[name]
}

// stop ends members, which keep their disks.
func (f *farm) stop(names ...string) {
	for _, name := range names {
		o := f.get(name)
		f.mu.Lock()
		delete(f.running, name)
		f.mu.Unlock()
		o.Close()
		f.disks[name] = f.disks[name].Kill()
	}
}

func (f *farm) pause(name string, paused bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.paused[name] = paused
}

func (f *farm) await(what string, holds func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for name, o := range f.running {
				f.t.Logf("%s: %+v", name, o.Status())
			}
			f.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitVoters waits until these members are awake, and are the only voters.
func (f *farm) awaitVoters(names ...string) {
	f.t.Helper()
	f.await("the voters are "+strings.Join(names, ", "), func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			status := f.get(name).Status()
			voters := slices.DeleteFunc(status.Seats, func(seat raftlog.Seat) bool { return !seat.Voter })
			return !status.Awake || len(voters) != len(names)
		})
	})
}

func (f *farm) awaitProblem(name, text string) {
	f.t.Helper()
	f.await(name+" says "+text, func() bool {
		problem := f.get(name).Status().Problem
		return problem != nil && strings.Contains(problem.Error(), text)
	})
}

// roles returns the leader, and then the others.
func (f *farm) roles(names ...string) []string {
	f.t.Helper()
	var leader string
	f.await("there is a leader", func() bool {
		leader = f.get(names[0]).Status().Leader
		return slices.Contains(names, leader)
	})
	return append([]string{leader}, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == leader })...)
}

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func touching(word string) func([]byte) bool {
	return func(command []byte) bool { return strings.HasPrefix(string(command), word+"=") }
}

func (o *origin) set(command string) {
	o.t.Helper()
	if result, err := o.Propose(within(o.t, timeout), []byte(command)); err != nil || string(result) != command {
		o.t.Fatalf("proposing %s gave %q, %v", command, result, err)
	}
}

// expect reads a word, given as the command that set it.
func (o *origin) expect(command string) {
	o.t.Helper()
	word, value, _ := strings.Cut(command, "=")
	if err := o.Read(within(o.t, timeout), touching(word)); err != nil || o.get(word) != value {
		o.t.Fatalf("want %s, and read %q, %v", command, o.get(word), err)
	}
}

func expectRefusal(t *testing.T, err error, text string) {
	t.Helper()
	if !errors.Is(err, raftlog.ErrNoMajority) || errors.Is(err, raftlog.ErrUnknown) || !strings.Contains(err.Error(), text) {
		t.Fatalf("want no majority because of %q, and got %v", text, err)
	}
}
