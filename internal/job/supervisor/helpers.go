package supervisor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// A job has two helpers, which are this program under other names:
//
//	Run -> guard -> keeper -> command
//
// Each adopts the job's orphans, and ends them all if Run's process goes. The guard has its own session, and the keeper is not
// Run's child, so one of them survives a KILL to Run with its process group, or to Run with its children.
const (
	guardName   = "job-guard"
	keeperName  = "job-keeper" // users see these names in ps
	thisProgram = "/proc/self/exe"
	// oneProcessor is added to the helpers' environment, and not to the command's. It spares them threads that they never use.
	oneProcessor = "GOMAXPROCS=1"
)

// Any program that can call Run can be its helpers, which then skip the rest of the program's start-up.
// Their arguments are the numbers of inherited descriptors, the first of which is the line to Run.
func init() {
	switch {
	case len(os.Args) == 2 && os.Args[0] == guardName:
		syscall.Exit(guard(inherited(1)))
	case len(os.Args) == 3 && os.Args[0] == keeperName:
		supervise(inherited(1), inherited(2))
		syscall.Exit(0)
	}
}

func inherited(argument int) *os.File {
	fd, err := strconv.Atoi(os.Args[argument])
	if err != nil {
		syscall.Exit(2)
	}
	return os.NewFile(uintptr(fd), os.Args[0])
}

// startOrder is the first message from Run. Each later one is a keeperOrder.
type startOrder struct {
	Path      string
	Args, Env []string
	Group     int // of the shelter, or 0
	Timeout   time.Duration
}

type keeperOrder struct {
	Signals         signalSet // that Run has got
	BystanderMissed signalSet // those of them that cannot have gone to the whole group
	EndLeftovers    bool      // Run has seen what the command left behind
	GiveUp          bool      // the command's time is up now
}

// report is a message to Run. The first says that the command has started, or why not, and the second how it ended.
type report struct {
	Failure string
	Passing bool // the host is short of a resource, so a retry may succeed
	Command int  // its PID, once it has started
	Code    int
	// TimedOut means that the keeper ended the command, whatever that then exited with.
	TimedOut bool
	// Adopter is the keeper's PID if the command has left processes behind. They run on until Run orders their end.
	Adopter int
	Signals signalSet // that the keeper has just had, and Run has not asked about
}

func failureReport(err error) report {
	short := func(errno syscall.Errno) bool { return errors.Is(err, errno) }
	return report{Failure: err.Error(), Passing: slices.ContainsFunc([]syscall.Errno{syscall.EAGAIN, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}, short)}
}

// complain writes to stderr, whose reader may have gone or stalled. Neither may keep a helper from its work.
func complain(err error) {
	written := make(chan struct{})
	go func() {
		defer close(written)
		_, _ = syscall.Write(syscall.Stderr, fmt.Appendln(nil, "swarmboot:", err)) // os.Stderr would end us on EPIPE
	}()
	select {
	case <-written:
	case <-time.After(time.Second):
	}
}
