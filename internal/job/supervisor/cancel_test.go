package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

func childrenOf(pid int) (pids []int) {
	for _, list := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))) {
		text, _ := os.ReadFile(list) // the thread may have ended
		for field := range strings.FieldsSeq(string(text)) {
			pids = append(pids, must.Get(strconv.Atoi(field)))
		}
	}
	return pids
}

// toChildren is `pkill -P`.
func toChildren(r *runner, s syscall.Signal) {
	for _, pid := range childrenOf(r.Process.Pid) {
		must.Pass(r.t, syscall.Kill(pid, s))
	}
}

func TestASignalToTheRunnersChildrenNeitherHidesNorMakesACancel(t *testing.T) {
	t.Parallel()
	for s, want := range map[syscall.Signal]int{syscall.SIGTERM: 7, syscall.SIGUSR1: 0} {
		r := startRunner(t, `trap "exit 7" TERM; trap "exit 0" USR1; echo $PPID; for _ in $(seq 1000); do sleep 0.01; done; exit 9`)
		r.keeper()
		toChildren(r, syscall.SIGTERM)
		toRunner(r, s)
		if got := r.exitCode(); got != want {
			t.Errorf("after %v the job ended with %d, not %d", s, got, want)
		}
	}
}

// toDescendants signals those of a process and its descendants that run a program, as `kill $(pidof PROGRAM)` does.
func toDescendants(t *testing.T, pid int, program string, s syscall.Signal) {
	children := childrenOf(pid)
	if exe, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); exe == must.Get(filepath.EvalSymlinks(program)) {
		must.Pass(t, syscall.Kill(pid, s))
	}
	for _, child := range children {
		toDescendants(t, child, program, s)
	}
}

func TestASignalToEveryProcessOfAProgramReachesTheCommand(t *testing.T) {
	for name, toCat := range map[string]syscall.Signal{"at once": 0, "after TERM to cat": syscall.SIGTERM, "after KILL to cat": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRunner(t, `trap "exit 7" TERM; echo $PPID; for _ in $(seq 2000); do sleep 0.01; done; exit 9`)
			r.keeper()
			if toCat != 0 {
				before := childrenOf(r.Process.Pid)
				toDescendants(t, r.Process.Pid, must.Get(exec.LookPath("cat")), toCat)
				timeout.Until(t, "the bystander is replaced", func() bool {
					return slices.ContainsFunc(before, func(pid int) bool { return syscall.Kill(pid, 0) != nil })
				})
				time.Sleep(orderDelay)
			}
			toDescendants(t, r.Process.Pid, must.Get(os.Executable()), syscall.SIGTERM)
			if got := r.exitCode(); got != 7 {
				t.Errorf("the job ended with %d", got)
			}
		})
	}
}

func TestAHostWithoutCatPassesEverySignalOn(t *testing.T) {
	t.Parallel()
	r := startRunner(t, `echo $PPID; exec "$SELF" as-listener`, func(cmd *exec.Cmd) { cmd.Env = append(cmd.Env, "CAT=/no/such/cat") })
	keeper := r.keeper()
	r.expect("ready")
	must.Pass(t, send(keeper, syscall.SIGUSR1)) // as a sender does that picks processes by their program
	toRunner(r, syscall.SIGUSR1)
	r.expect(syscall.SIGUSR1)
	toRunner(r, syscall.SIGUSR2)
	r.expect(syscall.SIGUSR2)
}

// N100: a cancel to every process but the command looks like one to the whole group, and was held back for ever.
func TestACancelThatSkipsTheCommandStillReachesIt(t *testing.T) {
	t.Parallel()
	r := startRunner(t, `trap "exit 7" TERM; echo $PPID; for _ in $(seq 3000); do sleep 0.01; done; exit 9`)
	keeper := r.keeper()
	must.Pass(t, send(keeper, syscall.SIGTERM))
	toChildren(r, syscall.SIGTERM)
	toRunner(r, syscall.SIGTERM)
	if got := r.exitCode(); got != 7 {
		t.Errorf("the job ended with %d", got)
	}
}

func TestASignalThatOnlyTheKeeperGotIsForgotten(t *testing.T) {
	k := keeper{got: map[syscall.Signal]time.Time{syscall.SIGTERM: time.Now().Add(-orderDelay), syscall.SIGINT: time.Now().Add(time.Hour)}}
	for _, want := range []signalSet{setOf(syscall.SIGINT), 0} {
		if got := k.claim(setOf(stopping...)); got != want {
			t.Errorf("the keeper claims the signals %b, not %b", got, want)
		}
	}
}

// cancelAtStart sends TERM to a job's group at many moments of its start, and passes on each exit code.
func cancelAtStart(t *testing.T, check func(code int), adjust ...func(*exec.Cmd)) {
	for try := range 100 {
		r := startRunner(t, `exec sleep 10`, adjust...)
		for len(childrenOf(r.Process.Pid)) == 0 && process.Of(r.Process.Pid).Alive() {
			continue
		}
		for until := time.Now().Add(time.Duration(try*try*try) * 20 * time.Nanosecond); time.Now().Before(until); { // a sleep is too coarse
			continue
		}
		toGroup(r, syscall.SIGTERM)
		began := time.Now()
		if check(r.exitCode()); time.Since(began) > 9*time.Second {
			t.Fatal("the job ran to its end")
		}
	}
}

func TestACancelAtTheStartIsNeverLost(t *testing.T) {
	t.Parallel()
	cancelAtStart(t, func(code int) {
		if code != 143 && code != notStarted {
			t.Errorf("the job ended with %d", code)
		}
	})
}

func TestACancelNeverMakesACommandCountAsStarted(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	must.Pass(t, os.WriteFile(filepath.Join(folder, "sh"), []byte("#!/no/such/interpreter\n"), 0o700))
	cancelAtStart(t, func(code int) {
		if code != notStarted {
			t.Errorf("a command that cannot start ended with %d", code)
		}
	}, func(cmd *exec.Cmd) { cmd.Env = append(cmd.Env, "PATH="+folder) })
}
