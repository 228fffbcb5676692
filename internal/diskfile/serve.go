package diskfile

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"swarmboot/internal/platform/retry"
)

const (
	fileSystem = "swarmboot"
	watchEvery = 200 * time.Millisecond
)

var errAborted = errors.New("it was cut off from its server while it was open, as by umount --force")

// File asks for one disk as a file.
type File struct {
	Path, Socket string
	Size         int64
	ReadOnly     bool
	UID, GID     int // as for the socket; -1 is the server's own
	DelaySeconds int // for which a request waits for the node
}

// String is the file as an argument of its server. `run` reads the socket and the delay there, as it does among QEMU's arguments.
func (f File) String() string {
	return url.Values{
		"path": {f.Path}, "socket": {f.Socket}, "size": {fmt.Sprint(f.Size)}, "read-only": {fmt.Sprint(f.ReadOnly)},
		"uid": {fmt.Sprint(f.UID)}, "gid": {fmt.Sprint(f.GID)}, "reconnect-delay": {fmt.Sprint(f.DelaySeconds)},
	}.Encode()
}

// UnmarshalText undoes String.
func (f *File) UnmarshalText(text []byte) error {
	values, err := url.ParseQuery(string(text))
	number := func(name string) int {
		n, wrong := strconv.Atoi(values.Get(name))
		err = errors.Join(err, wrong)
		return n
	}
	*f = File{
		values.Get("path"), values.Get("socket"), int64(number("size")), values.Get("read-only") == "true",
		number("uid"), number("gid"), number("reconnect-delay"),
	}
	return err
}

// Served reports whether a file is mounted, and its server lives.
func (f File) Served() bool {
	_, served := f.ask()
	return served
}

// ask returns what the file's server reports through file.StatFs. It does so even while the node is away.
func (f File) ask() (figures syscall.Statfs_t, served bool) {
	if socket, _ := mountedAt(f.Path); socket != f.Socket { // Serve would meet the error too
		return figures, false
	}
	err := syscall.Statfs(f.Path, &figures)
	return figures, !errors.Is(err, syscall.ENOTCONN) && !errors.Is(err, syscall.ECONNABORTED)
}

// IsOpen reports whether a process has a file open.
func (f File) IsOpen() bool {
	figures, _ := f.ask()
	return figures.Files > 0
}

// checkWhole says why the disk may lack writes that were meant for its file.
func (f File) checkWhole() error {
	figures, served := f.ask()
	if !served && !isGone(f.Socket) { // a server that ends with its disk does so after the socket has gone
		return fmt.Errorf("the file %s was unmounted, or its server ended, while the job ran", f.Path)
	}
	if figures.Bfree != figures.Bavail {
		return fmt.Errorf("the file %s lacks a write: %w", f.Path, errBypassed)
	}
	return nil
}

// Node is what a server asks of the node, beside its disk's requests.
type Node interface {
	// Fate has the last word on a disk whose socket is missing.
	Fate(context.Context) Fate
	// NoteRefusal returns once the node knows that a write is being refused, or cannot be told.
	NoteRefusal(ctx context.Context, cause error)
	// Seek returns where the next hole or the next data begins on that socket's disk, or else the disk's size.
	Seek(ctx context.Context, socket string, from int64, hole bool) (int64, error)
	// TooOld reports whether the disk's folder is a copy that the node keeps from a guest of that tick, or with 0 from this process.
	TooOld(ctx context.Context, since uint64) bool
}

// Fate says why a disk has no socket.
type Fate int

// A disk that is away or refused may come back.
const (
	Away Fate = iota
	Refused
	Gone
)

// Serve serves the files that this process has inherited from hold. It removes them when ctx ends, or once their disk has gone.
// If its holder is killed, it starts another, which is a process that calls hold with the same files.
func Serve(ctx context.Context, files []File, node Node, holder func() *exec.Cmd) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var all []mounted
	var relays []*relay
	var connections []*connection
	var running sync.WaitGroup
	for n, f := range files {
		all = append(all, inherited(f, n))
	}
	for _, m := range all {
		r, err := newRelay(ctx, m, node, cancel)
		if err != nil {
			return err
		}
		relays, connections = append(relays, r), append(connections, r.node)
		running.Go(func() {
			r.run()
			forced := !m.ReadOnly && r.hasGuest() // a pin keeps any other end waiting for the last close
			if forced {
				node.NoteRefusal(ctx, errAborted)
			}
			r.node.hangUp()
			if !forced { // A node that has missed the refusal still finds that this server never came back.
				r.node.awaitSignOff(ctx)
			}
		})
	}
	go func() { running.Wait(); cancel() }()
	go replaceHolder(ctx, all, holder)
	reportBypass := sync.OnceFunc(func() { go node.NoteRefusal(ctx, errBypassed) })
	for retry.Sleep(ctx, watchEvery) {
		if slices.ContainsFunc(all, func(m mounted) bool { return isWritten(m.point) }) {
			reportBypass()
		}
		if !isGone(files[0].Socket) {
			// The node would admit the next server, which can take over unless a guest counts on the disk as it was.
			if slices.ContainsFunc(connections, (*connection).isDialling) && node.TooOld(ctx, 0) && !slices.ContainsFunc(relays, (*relay).hasGuest) {
				syscall.Exit(0) // a return would end ctx, and so fail the opens that wait
			}
			continue
		}
		fate := node.Fate(ctx)
		if fate == Gone {
			break
		}
		// The node counts a process that it cut off as a guest. With no socket to hang up on, the only way to sign off is to end.
		if fate == Refused && slices.ContainsFunc(connections, (*connection).isCutOff) && !slices.ContainsFunc(connections, (*connection).isOpen) {
			return nil
		}
	}
	return removeAll(ctx, all)
}
