package diskfile

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const (
	holderVerb = "hold-files"
	serverVerb = clients.FileServer
	filesReady = "ready\n"
)

// IsServer reports whether a process is the holder or the server of some files.
func IsServer(id process.ID) bool {
	return slices.IndexFunc(id.Arguments(), func(word string) bool { return word == holderVerb || word == serverVerb }) == 1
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

// RunHolder is the whole life of the process that Mounts.Serve starts.
func RunHolder(ctx context.Context, data, vm string, files []File) error {
	takeName(holderVerb)
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	node := &nodeClient{Data: data, VM: vm}
	return hold(ctx, files, node, func() *exec.Cmd { return fileProcess(serverVerb, os.Args[2:]...) }, func() { sayReady(null) })
}

// sayReady lets startDetached return.
func sayReady(null *os.File) {
	fmt.Print(filesReady)
	_, _ = syscall.Dup3(int(null.Fd()), 1, 0), syscall.Dup3(int(null.Fd()), 2, 0) // all three are open
}

// RunServer is the whole life of the holder's child. The files end with the process endsWith, unless that is 0.
func RunServer(signalled context.Context, data, vm string, endsWith int, files []File) error {
	takeName(serverVerb)
	ctx, stop := context.WithCancel(context.WithoutCancel(signalled))
	defer stop()
	defer context.AfterFunc(signalled, func() {
		// Whether a signal ends the files is for the holder to say, while there is one. A successor is our child.
		if IsServer(process.Of(os.Getppid())) || slices.ContainsFunc(process.Of(os.Getpid()).Descendants(), IsServer) {
			os.Exit(0)
		}
		stop()
	})()
	go func() {
		for job := process.Of(endsWith); endsWith != 0 && retry.Sleep(ctx, watchEvery); {
			if !job.Alive() {
				stop()
			}
		}
	}()
	return Serve(ctx, files, &nodeClient{Data: data, VM: vm, Files: files}, func() *exec.Cmd { return fileProcess(holderVerb, os.Args[2:]...) })
}
