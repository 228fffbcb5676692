package raftlog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const (
	tailEntries  = 64
	timeout      = 5 * time.Second
	forceAfter   = 2500 * time.Millisecond // longer than an election
	closeWait    = time.Second
	replacePause = 50 * time.Millisecond
	resignWait   = 2 * time.Second // a few round trips to a distant member
	resignPause  = 2 * time.Millisecond
)

type (
	// Machine is the state that the log's commands change. The log calls it with its own lock held,
	// so nobody may call the log while holding the machine's lock.
	Machine = member.Machine
	// Backup says that a log may lack the farm's latest changes, and why.
	Backup = member.Backup
	// Seat is a member's place in the log.
	Seat = member.Seat
	// Status is what a member knows of the log and its members.
	Status = member.Status
)

var (
	// ErrNoMajority means that a read could not be confirmed, or that a change was not made and never will be.
	ErrNoMajority = member.ErrNoMajority
	// ErrUnknown means that a change may have been made, or may still be.
	ErrUnknown = member.ErrUnknown

	errClosed = errors.New("this origin is stopping")
)

// Config describes a member.
type Config struct {
	// Peers may or may not include this member. A lone origin has none, or only itself.
	// A newcomer that no other member lists must list itself.
	Peers []string
	FS    vfs.FS
	Dir   string
	// Socket is from SocketOf, or "". With it, a member on a new disk keeps its vote for as long as its machine does not restart.
	Socket string
	// Freeze, which may be nil, is Machine.Snapshot in two steps. It copies the state, and the function that it returns encodes the copy.
	Freeze func() (snapshot func() []byte)
	// WithRoom wraps every save. It may be nil.
	WithRoom func(write func() error) error
	Machine  Machine
	// Format is the latest that Machine can reach in this release.
	Format int
	// NewMachine returns an empty one, on which another member's log is tried.
	NewMachine func() Machine
	// Outvoted returns the snapshot of a log that is forced to go on without a majority, which may have made changes. It may be nil.
	Outvoted func(snapshot []byte) ([]byte, error)
	// Inherit returns the snapshot of a log that has won after a restore, with what must be kept of the other. It may be nil.
	Inherit func(own, outranked []byte, forgotten func(addr string) bool) ([]byte, error)
	// Shown is told of a change that some member has made, and that Machine lacks. It is called as Machine is.
	Shown func(mark string)
	// SetAside is told, by Open too, of each folder that keeps a log with changes which a later one lacked. It may be nil.
	SetAside func(dir string)
	// Redial must drop the connections to an address, which has led to the wrong member. It may be nil.
	Redial func(addr string)
	// Seed returns what this member brings to a founding. Open calls it once, after it has restored Machine. It may be nil.
	Seed func() []byte
	// Found returns the first snapshot, from each founder's seed by address, which is "" for a lone origin.
	// previous is nil, or the snapshot of a lone origin's log that is being given further members. Found must do no I/O.
	Found func(previous []byte, seeds map[string][]byte) ([]byte, error)
	// Call delivers a request to the Serve of the member at an address. It must fail if that is silent for a few seconds,
	// but not because a message is long, since one may have the whole log.
	Call func(ctx context.Context, addr string, request []byte) (reply []byte, err error)
	Log  *slog.Logger
}

// Log is one running member. Its methods are safe for concurrent use.
type Log struct {
	config  Config
	folder  *folder
	files   files
	spare   files
	noSpare bool            // its files are known to be gone
	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	workers sync.WaitGroup // all goroutines but the one that saves, which may hang

	mu         sync.Mutex // never held during I/O
	member     *member.Member
	progress   [3]uint64
	progressed chan struct{} // closed and replaced when progress changes
	saving     chan struct{} // closed when the save under way ends; nil if there is none

	original    context.Context // see WhileOriginal
	endOriginal context.CancelFunc
}

// Open restores Machine to the committed state on the disk, if there is a log, and begins to wake.
// A damaged log counts as an empty disk, except that no new farm is founded in its place.
func Open(config Config) (*Log, error) {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.WithRoom == nil {
		config.WithRoom = func(write func() error) error { return write() }
	}
	folder, err := findFolder(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	c := &Log{config: config, folder: folder, files: files{fs: config.FS, dir: config.Dir, folder: folder}, progressed: make(chan struct{})}
	c.spare = files{fs: config.FS, dir: filepath.Join(config.Dir, spareDir), folder: folder}
	saved, err := c.read()
	var damage error
	if errors.Is(err, statefile.ErrDamaged) {
		config.Log.Error("the log must be repaired from another member", "err", err)
		damage = err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c.member, err = member.Start(member.Config{
		Peers: config.Peers, Machine: config.Machine, Format: config.Format, NewMachine: config.NewMachine, Shown: config.Shown,
		Seed: config.Seed, Found: config.Found, Outvoted: config.Outvoted, Inherit: config.Inherit, Logger: config.Log, Freeze: c.inBackground(config.Freeze),
		Holder: member.Holder{Folder: folder.id, Socket: config.Socket},
		Rand:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Now: time.Now, Tail: tailEntries, Timeout: timeout,
	}, saved, damage)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", config.Dir, err)
	}
	if err := c.listSetAside(); err != nil {
		return nil, err
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.update(func() {})
	c.workers.Go(c.tick)
	return c, nil
}

// inBackground has each copy encoded at once, so that it is ready when the member needs it.
func (c *Log) inBackground(freeze func() func() []byte) func() func() []byte {
	if freeze == nil {
		return nil
	}
	return func() func() []byte {
		snapshot := sync.OnceValue(freeze())
		c.workers.Go(func() { snapshot() })
		return snapshot
	}
}

// update changes the member, and starts the work that follows.
func (c *Log) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.flush()
}

func (c *Log) flush() {
	if c.ctx.Err() != nil {
		return
	}
	work := c.member.Flush()
	c.followBackup()
	for _, request := range work.Calls {
		c.workers.Go(func() {
			reply := c.call(request)
			var misled bool
			c.update(func() { misled = c.member.Replied(request, reply) })
			if misled && c.config.Redial != nil {
				c.config.Redial(request.To)
			}
		})
	}
	if work.Save != nil {
		c.saving = make(chan struct{})
		go c.save(work.Save, work.SetAside)
	}
	if progress := c.member.Progress(); progress != c.progress {
		close(c.progressed)
		c.progress, c.progressed = progress, make(chan struct{})
	}
}

func (c *Log) tick() {
	for interval := time.Duration(0); retry.Sleep(c.ctx, interval); {
		c.update(func() {
			c.member.Tick()
			interval = c.member.Interval()
		})
	}
}

func (c *Log) save(log *member.Log, displaced []member.Log) {
	err := c.setAside(displaced)
	if err == nil {
		err = c.write(log)
	}
	c.update(func() {
		close(c.saving)
		c.saving = nil
		c.member.Saved(err)
	})
}

// call returns nil if it fails.
func (c *Log) call(request *member.Request) *member.Reply {
	var reply member.Reply
	data, err := json.Marshal(request)
	if err == nil {
		data, err = c.config.Call(c.ctx, request.To, data)
	}
	if err == nil {
		err = json.Unmarshal(data, &reply)
	}
	if err != nil {
		return nil
	}
	return &reply
}

// Serve answers another member's Call. It never waits.
func (c *Log) Serve(_ context.Context, data []byte) ([]byte, error) {
	var request member.Request
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, fmt.Errorf("cannot read a member's request: %w", err)
	}
	reply, err := c.serve(&request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

func (c *Log) serve(request *member.Request) (*member.Reply, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, errClosed
	} else if err := c.member.Refuses(request.From.Format); err != nil {
		return nil, err
	}
	c.member.Serve(request)
	c.flush()
	return c.member.Answer(request), nil
}

// Read returns nil once Machine has every change that was made before the call. touches says whether an uncommitted command matters
// to this reader, and is called with the log's lock held. If it is nil, a majority must confirm. When ctx ends, Read returns ErrNoMajority.
func (c *Log) Read(ctx context.Context, touches func(command []byte) bool) error {
	read := member.NewRead(touches)
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.ctx.Err() == nil {
		progressed := c.progressed
		confirmed, flush := c.member.Confirm(read)
		switch {
		case confirmed:
			return nil
		case ctx.Err() != nil:
			return c.member.NoMajority()
		case flush:
			c.flush()
		}
		c.mu.Unlock()
		select {
		case <-progressed:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	return fmt.Errorf("%w: %w", ErrNoMajority, errClosed)
}

// Propose commits a command, and returns its result once it is applied here. The command may be applied more than once.
// The error is ErrNoMajority if it will never be applied, and otherwise ErrUnknown.
func (c *Log) Propose(ctx context.Context, command []byte) (result []byte, err error) {
	var proposal *member.Proposal
	c.update(func() { proposal = c.member.Propose(command) })
	return c.await(ctx, proposal)
}

func (c *Log) await(ctx context.Context, proposal *member.Proposal) ([]byte, error) {
	select {
	case <-proposal.Done:
		return proposal.Result, proposal.Err
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	c.update(func() { c.member.Abandon(proposal) })
	return proposal.Result, proposal.Err
}

// Forget takes the seat of the member at an address. With no majority that needs force, which begins a new epoch with the members that answer.
// A forgotten member rejoins when it starts again.
func (c *Log) Forget(ctx context.Context, addr string, force bool) error {
	if !force {
		return c.forget(ctx, addr)
	}
	attempt, cancel := context.WithTimeout(ctx, forceAfter)
	defer cancel()
	if !c.Status().Awake {
		cancel()
	}
	err := c.forget(attempt, addr)
	if !errors.Is(err, ErrNoMajority) && !errors.Is(err, ErrUnknown) || ctx.Err() != nil {
		return err
	}
	c.update(func() { err = c.member.Force(addr) })
	if err != nil {
		return err
	}
	// This succeeds once the new epoch is saved, or once the member has woken among a majority that needed none.
	err = c.forget(ctx, addr)
	if err != nil && !errors.Is(err, ErrUnknown) {
		return fmt.Errorf("%w: %s", ErrUnknown, err.Error())
	}
	return err
}

func (c *Log) forget(ctx context.Context, addr string) (err error) {
	var proposal *member.Proposal
	c.update(func() { proposal, err = c.member.Forget(addr) })
	if err == nil {
		_, err = c.await(ctx, proposal)
	}
	return err
}

// Replace takes the operator's word that the machine which last had this member's address is off. It returns once this member has
// a vote of its own, or with the obstacle when ctx ends.
func (c *Log) Replace(ctx context.Context) (err error) {
	for {
		c.update(func() { err = c.member.Replace() })
		if err == nil || !retry.Sleep(ctx, replacePause) {
			return err
		}
	}
}

// Resign lets a process on any machine take this member's vote in a pair. It comes before Close, while the other member's calls are
// still served. If that member is away or either cannot save, the vote stays with this folder.
func (c *Log) Resign() {
	ctx, cancel := context.WithTimeout(c.ctx, resignWait)
	defer cancel()
	var needed bool
	c.update(func() { needed = c.member.NeedsResigning() })
	if !needed {
		return
	}
	// An entry that opens the seat and cannot be committed would keep the next run from reading alone.
	if _, err := c.Propose(ctx, []byte(noCommand)); err != nil {
		return
	}
	for done := false; !done && retry.Sleep(ctx, resignPause); {
		c.update(func() { done = c.member.Resign() })
	}
}

// Pending returns the commands in this member's log that are not known to be committed.
func (c *Log) Pending() [][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member.Pending()
}

// Status returns what this member knows of the log and its members.
func (c *Log) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member.Status()
}

// AlwaysAlone reports whether this member's log tells of no other, present or forgotten.
func (c *Log) AlwaysAlone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member.AlwaysAlone()
}

// Close stops the member. It gives the disk a second to finish its saves, on which no promise depends.
func (c *Log) Close() error {
	timeout := time.After(closeWait)
	c.mu.Lock()
	for waiting := true; waiting && c.saving != nil && c.ctx.Err() == nil; {
		saving := c.saving
		c.mu.Unlock()
		select {
		case <-saving:
		case <-timeout:
			waiting = false
		}
		c.mu.Lock()
	}
	c.stop()
	close(c.progressed)
	c.progressed = make(chan struct{})
	c.mu.Unlock()
	c.workers.Wait()
	return nil
}
