package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/diskpath"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const (
	holdFilesVerb  = "hold-files"
	serveFilesVerb = clients.FileServer
	filesReady     = "ready\n"
)

func isFileServer(id process.ID) bool {
	return slices.IndexFunc(id.Arguments(), func(word string) bool { return word == holdFilesVerb || word == serveFilesVerb }) == 1
}

// fileProcess holds no folder of ours, and heeds none of our settings.
func fileProcess(verb string, arguments ...string) *exec.Cmd {
	cmd := exec.Command("/proc/self/exe", append([]string{verb}, arguments...)...)
	cmd.Args[0], cmd.Dir, cmd.Env = "swarmboot", "/", []string{"PATH=" + os.Getenv("PATH")}
	return cmd
}

// takeName names this process, which would otherwise be called exe.
func takeName(verb string) {
	_ = os.WriteFile("/proc/self/comm", []byte(verb), 0) // the node then counts it as an ordinary client
}

// fileArguments are those of both processes.
type fileArguments struct {
	dataFlag
	EndsWith int             `env:"-" placeholder:"PID" help:"Remove the files when this process ends."`
	VM       string          `arg:"" name:"vm" help:"The VM's name."`
	Files    []diskpath.File `arg:"" help:"Its files."`
}

// holdFilesCommand is the process that serveFiles starts.
type holdFilesCommand struct{ fileArguments }

func (c *holdFilesCommand) Run(e *env) error {
	takeName(holdFilesVerb)
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	return diskpath.Hold(e.ctx, c.Files, func() *exec.Cmd { return fileProcess(serveFilesVerb, os.Args[2:]...) }, func() {
		fmt.Print(filesReady)
		_, _ = syscall.Dup3(int(null.Fd()), 1, 0), syscall.Dup3(int(null.Fd()), 2, 0) // all three are open
	})
}

// serveFilesCommand is the child of holdFilesCommand.
type serveFilesCommand struct {
	fileArguments
	missingSince, lastMissed time.Time // of the data folder
}

func (c *serveFilesCommand) Run(e *env) error {
	takeName(serveFilesVerb)
	ctx, stop := context.WithCancel(context.WithoutCancel(e.ctx))
	defer stop()
	defer context.AfterFunc(e.ctx, func() {
		// Whether a signal ends the files is for the holder to say, while there is one. A successor is our child.
		if isFileServer(process.Of(os.Getppid())) || slices.ContainsFunc(process.Of(os.Getpid()).Descendants(), isFileServer) {
			os.Exit(0)
		}
		stop()
	})()
	go func() {
		for job := process.Of(c.EndsWith); c.EndsWith != 0 && retry.Sleep(ctx, lookEvery/5); {
			if !job.Alive() {
				stop()
			}
		}
	}()
	return diskpath.Serve(ctx, c.Files, c, func() *exec.Cmd { return fileProcess(holdFilesVerb, os.Args[2:]...) })
}

// patience is how long a guest waits for its node.
func (c *serveFilesCommand) patience() time.Duration {
	return time.Duration(c.Files[0].DelaySeconds) * time.Second
}

// Fate implements diskpath.Node.
func (c *serveFilesCommand) Fate(ctx context.Context) diskpath.Fate {
	disk, err := c.node().Disk(ctx, c.VM)
	switch {
	case err != nil:
		return c.fateWithoutNode()
	case disk != nil && disk.Refused != "":
		return diskpath.Refused
	case disk == nil || disk.Socket != c.Files[0].Socket:
		return diskpath.Gone
	}
	return diskpath.Away
}

// fateWithoutNode takes a missing data folder for deleted only once a guest would have stopped waiting. Its volume may be unmounted.
func (c *serveFilesCommand) fateWithoutNode() diskpath.Fate {
	if _, err := os.Stat(c.Data); !errors.Is(err, os.ErrNotExist) {
		return diskpath.Away
	}
	if time.Since(c.lastMissed) > time.Minute { // it has been back
		c.missingSince = time.Now()
	}
	c.lastMissed = time.Now()
	if time.Since(c.missingSince) > c.patience() {
		return diskpath.Gone
	}
	return diskpath.Away
}

// NoteRefusal implements diskpath.Node. A node that stays away for longer counts that as trouble by itself.
func (c *serveFilesCommand) NoteRefusal(ctx context.Context, cause error) {
	failure := nodeapi.FileFailure{VM: c.VM, Socket: c.Files[0].Socket, Message: cause.Error()}
	c.patiently(ctx, func(ctx context.Context) error { _, err := c.node().FileFailed(ctx, failure); return err })
}

// Lease implements diskpath.Node.
func (c *serveFilesCommand) Lease(ctx context.Context, l nodeapi.Lease) (<-chan struct{}, error) {
	l.VM = c.VM
	return c.node().Lease(ctx, l)
}

// Release implements diskpath.Node.
func (c *serveFilesCommand) Release(ctx context.Context, l nodeapi.Lease) error {
	l.VM = c.VM
	_, err := c.node().Release(ctx, l)
	return unlessUnknown(err)
}

// Resign implements diskpath.Node. It soon gives up, since an opener cannot be killed meanwhile.
func (c *serveFilesCommand) Resign(ctx context.Context, socket string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*clients.PartingTime)
	defer cancel()
	_, err := c.node().Resign(ctx, nodeapi.Resign{VM: c.VM, Socket: socket})
	return unlessUnknown(err)
}

// TooOld implements diskpath.Node. It waits for the node only on a guest's behalf, since the server asks again for itself.
// That wait has no limit, since a guest can outlast its requests' errors.
func (c *serveFilesCommand) TooOld(ctx context.Context, since uint64) bool {
	for {
		tooOld, err := c.node().TooOld(ctx, nodeapi.TooOld{VM: c.VM, Socket: c.Files[0].Socket, Since: since})
		if since == 0 || !errors.Is(err, nodeapi.NodeDown) || !retry.Sleep(ctx, redialEvery) {
			return err == nil && tooOld
		}
	}
}

func unlessUnknown(err error) error {
	if errors.Is(err, nodeapi.UnknownCall) {
		return nil
	}
	return err
}

// Whole implements diskpath.Node.
func (c *serveFilesCommand) Whole(ctx context.Context) bool {
	var disk *nodeapi.Disk
	c.patiently(ctx, func(ctx context.Context) (err error) { disk, err = c.node().Disk(ctx, c.VM); return err })
	return disk != nil && disk.Socket == c.Files[0].Socket && !slices.ContainsFunc(disk.Trouble, func(t nodeapi.Trouble) bool {
		return t.Kind == nodeapi.FailedWrites || t.Kind == nodeapi.Unknown
	})
}

// patiently repeats a call while the node is down, for as long as a guest would wait.
func (c *serveFilesCommand) patiently(ctx context.Context, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	for again := true; again; {
		again = errors.Is(call(ctx), nodeapi.NodeDown) && retry.Sleep(ctx, redialEvery)
	}
}
