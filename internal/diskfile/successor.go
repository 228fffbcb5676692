package diskfile

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"swarmboot/internal/platform/retry"
)

const (
	// holderVariable gives a server the PID of its holder, which may have been killed before the server could ask for its parent.
	holderVariable = "HOLDER"
	// successorVariable tells a holder that it is the child of a server that runs already.
	successorVariable = "SUCCESSOR"
)

// replaceHolder keeps a successor running once this server's holder has been killed, so that the files outlast the next kill too.
func replaceHolder(ctx context.Context, all []mounted, holder func() *exec.Cmd) {
	for retry.Sleep(ctx, watchEvery) {
		if os.Getenv(holderVariable) == strconv.Itoa(os.Getppid()) {
			continue
		}
		cmd := handOver(holder(), all)
		cmd.Env = append(cmd.Environ(), successorVariable+"=1")
		if _, err := cmd.StdinPipe(); err == nil { // which closes when this process ends
			_ = cmd.Run() // the next round tries again
		}
	}
}

// succeed waits for the end of the server that started this process, or of ctx, and returns that server's files.
func succeed(ctx context.Context, files []File) (all []mounted) {
	ctx, ended := context.WithCancel(ctx)
	go func() {
		defer ended()
		_, _ = io.Copy(io.Discard, os.Stdin) // nothing is ever sent
		// Go would poll a device that does not block, and each request would wake this process. The next server undoes this.
		for n := range files {
			_ = syscall.SetNonblock(firstDescriptor(n), false)
		}
	}()
	<-ctx.Done()
	for n, f := range files {
		all = append(all, inherited(f, n))
	}
	return all
}
