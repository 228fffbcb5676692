package snapshot

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/platform/lazy"
)

// The names in an Escort's folder. The two subfolders have links to this program, under QEMU's names.
const socketName, onPath, inArguments = "socket", "path", "typed"

// usualNames are those under which a script may look for QEMU.
var usualNames = []string{"qemu-system-x86_64", "qemu-kvm", "kvm"}

// scriptWithPath matches the text of a script that runs QEMU without looking on the PATH.
var scriptWithPath = lazy.Regexp(`/qemu-(system-\w+|kvm)["']?\s+-`)

// Refusal is the error of a command that does not fit a snapshot. No guest has run.
type Refusal struct{ error }

func (r Refusal) Unwrap() error { return r.error }

// A driver is what becomes of the guest: a Save or a Resume.
type driver interface {
	// files go to QEMU, after the agent's socket.
	files() []*os.File
	// prepare returns QEMU's arguments, or none for a QEMU that is to be left alone.
	prepare(ctx context.Context, g *guest) ([]string, error)
	drive(ctx context.Context, g *guest) error
	// explain completes an error of prepare or drive for the user. It returns nil if that is no failure.
	explain(error) error
}

// guest is a QEMU on the job's disk.
type guest struct {
	launch
	options     options
	environment []string // the job's
	monitor     *monitor
	agent       net.Conn // the other end of the first of its files

	// A guest that resumes has these.
	saved description
	state func(context.Context) ([]byte, error)
}

// resolve makes one of QEMU's paths good for this process.
func (g *guest) resolve(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return g.Dir + "/" + path
}

// checkOptions returns the size of the guest's memory, or a Refusal.
func (g *guest) checkOptions() (int64, error) {
	size, err := g.options.memorySize()
	if err := cmp.Or(g.options.check(g.Args[0]), err); err != nil {
		return 0, Refusal{err}
	}
	return size, nil
}

// An Escort sees to the QEMU that a job's command starts. Call Begin before the command starts, and End once it has ended.
type Escort struct {
	// Owner, if not 0, is a user whom the command may become before it runs QEMU.
	Owner int

	driver driver
	disks  []Disk

	folder, typed string // typed is the argument that the stand-in has replaced
	direct        bool   // the command is QEMU, but for wrappers
	environment   []string
	stop          func()
	serving       sync.WaitGroup
	failed        chan struct{}
	fail          func(error)
	failure       error
}

// Begin puts the stand-in into a command, of whose arguments the first own may name QEMU.
func (e *Escort) Begin(cmd *exec.Cmd, own int) (err error) {
	at, direct := hypervisor.FindQEMU(cmd.Args[:own])
	if err := e.checkCommand(cmd.Args, at, direct); err != nil {
		return e.driver.explain(Refusal{err})
	}
	temporary, err := filepath.Abs(os.TempDir())
	if err != nil {
		return err
	}
	e.folder, err = os.MkdirTemp(temporary, "swarmboot-qemu-")
	if err != nil {
		return err
	}
	e.direct, e.environment = direct, cmd.Environ()
	var listener *net.UnixListener
	err = atSocket(e.folder, func(address *net.UnixAddr) (err error) {
		listener, err = net.ListenUnix("unix", address)
		return err
	})
	if err != nil {
		return errors.Join(err, os.RemoveAll(e.folder))
	}
	listener.SetUnlinkOnClose(false) // its address has come to mean another folder
	if err := e.insert(cmd, at); err != nil {
		return errors.Join(err, listener.Close(), os.RemoveAll(e.folder))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var once sync.Once
	e.stop, e.failed = func() { cancel(); listener.Close() }, make(chan struct{})
	e.fail = func(err error) { once.Do(func() { e.failure = err; close(e.failed) }) }
	e.serving.Go(func() {
		for conn, err := listener.AcceptUnix(); err == nil; conn, err = listener.AcceptUnix() {
			e.serving.Go(func() { e.serve(ctx, conn) })
		}
	})
	return nil
}

// checkCommand refuses what can be seen to be in vain before anything has started.
func (e *Escort) checkCommand(command []string, qemu int, direct bool) error {
	switch {
	case direct && !e.disks[0].isNamedIn(command[qemu:]):
		return errors.New("QEMU is not given the job's disk: add -drive {drive}")
	case direct && hypervisor.Daemonizes(command[qemu:]):
		return errors.New("a job must wait for its guest: leave out -daemonize")
	case qemu < 0 && slices.ContainsFunc(command, func(text string) bool {
		return scriptWithPath().MatchString(text) && !strings.Contains(text, "-incoming")
	}):
		return errors.New("the script names QEMU by its path: put its folder on the PATH that swarmboot has, and name it without one")
	}
	return nil
}

// insert makes the links, and leads the command to them.
func (e *Escort) insert(cmd *exec.Cmd, qemu int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	link := func(folder, name string) string {
		path := filepath.Join(e.folder, folder, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.Symlink(self, path))
		return path
	}
	if qemu >= 0 {
		e.typed = cmd.Args[qemu]
		cmd.Args[qemu] = link(inArguments, filepath.Base(e.typed))
	}
	if qemu == 0 {
		cmd.Path = cmd.Args[0]
	}
	if !e.direct {
		for _, name := range usualNames {
			if _, err := exec.LookPath(name); err == nil { // a script may look for the one that exists
				link(onPath, name)
			}
		}
		cmd.Env = append(cmd.Environ(), "PATH="+filepath.Join(e.folder, onPath)+":"+os.Getenv("PATH"))
	}
	if err != nil || e.Owner == 0 || os.Geteuid() != 0 {
		return err
	}
	for _, name := range []string{socketName, onPath, inArguments, "."} { // The folder comes last, since its owner can change what is in it.
		if err := os.Lchown(filepath.Join(e.folder, name), e.Owner, -1); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// serve answers one stand-in, and stays with the QEMU that it becomes.
func (e *Escort) serve(ctx context.Context, conn *net.UnixConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.Close()
	context.AfterFunc(ctx, func() { _ = conn.CloseRead() }) // what a QEMU said just before its end is still read
	agent, theirs, err := socketPair()
	if err != nil {
		e.fail(err)
		return
	}
	context.AfterFunc(ctx, func() { agent.Close() })
	g := &guest{agent: agent, environment: e.environment}
	_, _, err = conn.WriteMsgUnix([]byte{0}, rights(append([]*os.File{theirs}, e.driver.files()...)), nil)
	theirs.Close()
	if err != nil || gob.NewDecoder(conn).Decode(&g.launch) != nil || len(g.Args) == 0 || len(g.Files) <= len(e.driver.files()) {
		return // it has been killed
	}
	o, err := e.orderFor(ctx, g)
	if err != nil && ctx.Err() == nil {
		e.fail(e.driver.explain(err))
	}
	if gob.NewEncoder(conn).Encode(o) != nil || !o.Escorted {
		return
	}
	g.monitor, err = openMonitor(conn)
	if err == nil {
		err = e.driver.drive(ctx, g)
	}
	if err != nil {
		if ctx.Err() != nil { // the command has ended first
			err = errEnded
		}
		if err := e.driver.explain(err); err != nil {
			e.fail(err)
		}
	}
	for g.monitor != nil && err == nil { // An agent whose port has closed would poll it for the rest of the job.
		g.monitor.takeEvents()
		_, err = g.monitor.await(func(message) bool { return true })
	}
}

func (e *Escort) orderFor(ctx context.Context, g *guest) (order, error) {
	if filepath.Dir(g.Args[0]) == filepath.Join(e.folder, inArguments) {
		g.Args[0] = e.typed
	} else {
		g.Args[0] = filepath.Base(g.Args[0])
	}
	if !e.disks[0].isNamedIn(g.Args) { // it asks for a version, say, or it is another guest
		return order{Args: g.Args}, nil
	}
	g.options = parseOptions(g.Args[1:])
	arguments, err := e.driver.prepare(ctx, g)
	switch {
	case err != nil:
		return order{}, err
	case arguments == nil:
		return order{Args: g.Args}, nil
	}
	return order{Args: append(g.Args[:1:1], arguments...), Escorted: true}, nil
}

// Failed is closed once the job is in vain, and should be ended.
func (e *Escort) Failed() <-chan struct{} { return e.failed }

// End returns why Failed is closed, if it is.
func (e *Escort) End() error {
	e.stop()
	e.serving.Wait()
	if err := os.RemoveAll(e.folder); err != nil && e.failure != nil {
		return fmt.Errorf("%w; also, %w", e.failure, err)
	}
	return e.failure
}
