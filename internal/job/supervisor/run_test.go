package supervisor

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
	"swarmboot/test/poll"
	"swarmboot/test/slow"
)

// notStarted is the runner's exit code if Run fails.
const notStarted = 99

// The test binary plays two more parts: a program that calls Run, and a command that prints the signals that it gets.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "as-runner":
		cmd := exec.Command("sh", "-c", os.Getenv("JOB"))
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		idlerProgram = cmp.Or(os.Getenv("CAT"), idlerProgram)
		catch() // as swarmboot does, for all its life
		code, err := Run(context.Background(), cmd, Hooks{Started: func() { _ = os.WriteFile("/dev/tty", []byte("started"), 0) }, Succeeded: func(int, func() []process.ID) {}})
		if err != nil {
			code = notStarted
		}
		syscall.Exit(code)
	case "as-listener":
		signals := catch()
		fmt.Println("ready")
		for s := range signals {
			if fmt.Println(s); s == syscall.SIGUSR2 {
				syscall.Exit(0)
			}
		}
	}
	// Under nohup, or a script's &, jobs would inherit an ignored signal and never end. A caught one is not inherited.
	for _, s := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(s) {
			signal.Notify(make(chan os.Signal, 1), s)
		}
	}
	os.Exit(m.Run())
}

var timeout = poll.Wait{Limit: time.Minute, Every: time.Millisecond}

// runner is a process that runs a shell script as a job, in a session of its own whose terminal is not its standard input.
type runner struct {
	*exec.Cmd
	t        *testing.T
	output   *bufio.Scanner
	keyboard *os.File
}

func startRunner(t *testing.T, script string, adjust ...func(*exec.Cmd)) *runner {
	keyboard := must.Get(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	must.Pass(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	terminal := must.Get(os.OpenFile(fmt.Sprint("/dev/pts/", must.Get(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	output, input, err := os.Pipe()
	must.Pass(t, err)
	defer input.Close()
	must.Pass(t, output.SetReadDeadline(time.Now().Add(timeout.Limit)))
	cmd := exec.CommandContext(t.Context(), "/proc/self/exe", "as-runner")
	cmd.Env = append(os.Environ(), "JOB="+script, "SELF="+must.Get(os.Executable()))
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = "/", input, os.Stderr, []*os.File{terminal}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: 3}
	for _, f := range adjust {
		f(cmd)
	}
	must.Pass(t, cmd.Start())
	t.Cleanup(func() { _, _, _ = cmd.Wait(), keyboard.Close(), output.Close() })
	return &runner{cmd, t, bufio.NewScanner(output), keyboard}
}

func (r *runner) line() string {
	r.output.Scan()
	return r.output.Text()
}

func (r *runner) expect(want any) {
	r.t.Helper()
	if got := r.line(); got != fmt.Sprint(want) {
		r.t.Fatalf("the job printed %q, not %q", got, want)
	}
}

// process reads a PID that the job prints.
func (r *runner) process() process.ID {
	id := process.Of(must.Get(strconv.Atoi(r.line())))
	r.t.Cleanup(func() { _ = send(id, syscall.SIGKILL) })
	return id
}

// keeper waits until the keeper, whose PID the job prints, has noted the start of the command.
func (r *runner) keeper() process.ID {
	id := r.process()
	must.Get(r.keyboard.Read([]byte{0}))
	return id
}

func (r *runner) exitCode() int {
	_ = r.Wait()
	return exitCode(r.ProcessState.Sys().(syscall.WaitStatus))
}

func toRunner(r *runner, s syscall.Signal) { must.Pass(r.t, unix.Kill(r.Process.Pid, s)) }
func toGroup(r *runner, s syscall.Signal)  { must.Pass(r.t, unix.Kill(-r.Process.Pid, s)) }
func typed(r *runner, s syscall.Signal) {
	must.Get(r.keyboard.WriteString(map[syscall.Signal]string{syscall.SIGINT: "\x03", syscall.SIGQUIT: "\x1c"}[s]))
}

func TestEachSignalReachesTheCommandOnce(t *testing.T) {
	for name, prefix := range map[string]string{"in our group": "", "in a group of its own": "setsid"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRunner(t, `echo $PPID; exec `+prefix+` "$SELF" as-listener`)
			r.keeper()
			r.expect("ready")
			for _, s := range passedOn[:len(passedOn)-1] {
				ways := []func(*runner, syscall.Signal){toGroup, toRunner, toGroup}
				if s == syscall.SIGINT || s == syscall.SIGQUIT {
					ways = append(ways, typed, toRunner)
				}
				for _, send := range ways {
					send(r, s)
					r.expect(s)
					// A second copy would come before a signal that follows by way of the runner.
					fence := map[bool]syscall.Signal{true: syscall.SIGUSR1, false: syscall.SIGTERM}[s != syscall.SIGUSR1]
					toRunner(r, fence)
					r.expect(fence)
				}
			}
			toRunner(r, syscall.SIGUSR2)
			r.expect(syscall.SIGUSR2)
			r.expect("")
		})
	}
}

func TestAJobThatWasToldToStopHasFailed(t *testing.T) {
	for _, c := range []struct {
		send       func(*runner, syscall.Signal)
		signal     syscall.Signal
		exit, want int
	}{
		{toRunner, syscall.SIGTERM, 0, 143}, {toGroup, syscall.SIGHUP, 0, 129}, {typed, syscall.SIGINT, 0, 130},
		{toRunner, syscall.SIGTERM, 7, 7}, {toRunner, syscall.SIGUSR1, 0, 0},
	} {
		r := startRunner(t, fmt.Sprintf(`trap "exit %d" %d; echo $PPID; while :; do sleep 0.01; done`, c.exit, c.signal))
		r.keeper()
		c.send(r, c.signal)
		if got := r.exitCode(); got != c.want {
			t.Errorf("a command that exits with %d on %v gave %d, not %d", c.exit, c.signal, got, c.want)
		}
	}
}

// asUser runs the runner without root. It may still change its user, as a job can through sudo.
func asUser(cmd *exec.Cmd) {
	cmd.SysProcAttr.Credential, cmd.SysProcAttr.AmbientCaps = &syscall.Credential{Uid: 65534, Gid: 65534}, []uintptr{unix.CAP_SETUID}
}

// inDelegatedCgroup puts the runner in a cgroup that asUser's user owns.
func inDelegatedCgroup(t *testing.T) func(*exec.Cmd) {
	own, err := ownCgroup()
	if err != nil {
		t.Skip(err)
	}
	dir, err := os.MkdirTemp(own, "swarmboot-test")
	if err != nil {
		t.Skip(err)
	}
	folder := must.Get(os.Open(dir))
	t.Cleanup(func() {
		timeout.Until(t, "the job leaves its cgroup empty", func() bool { return os.Remove(dir) == nil })
		must.Pass(t, folder.Close())
	})
	must.Pass(t, os.Chown(dir, 65534, 65534))
	must.Pass(t, os.Chown(filepath.Join(dir, "cgroup.procs"), 65534, 65534))
	return func(cmd *exec.Cmd) { cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(folder.Fd()) }
}

func TestEverythingThatAJobStartedEndsWithIt(t *testing.T) {
	endings := map[string]func(r *runner, keeper, command process.ID){
		"the command ends":  func(_ *runner, _, command process.ID) { _ = send(command, syscall.SIGKILL) },
		"TERM":              func(r *runner, _, _ process.ID) { toRunner(r, syscall.SIGTERM) },
		"KILL":              func(r *runner, _, _ process.ID) { toRunner(r, syscall.SIGKILL) },
		"KILL to the group": func(r *runner, _, _ process.ID) { toGroup(r, syscall.SIGKILL) },
		"KILL to the children and the runner": func(r *runner, _, _ process.ID) {
			toRunner(r, syscall.SIGSTOP) // so that it cannot act in between
			toChildren(r, syscall.SIGKILL)
			toRunner(r, syscall.SIGKILL)
		},
		"KILL while the group is stopped": func(r *runner, _, _ process.ID) { toGroup(r, syscall.SIGSTOP); toRunner(r, syscall.SIGKILL) },
		"both helpers are killed": func(r *runner, keeper, _ process.ID) {
			toChildren(r, syscall.SIGKILL)
			_ = send(keeper, syscall.SIGKILL)
		},
		"the keeper is killed": func(_ *runner, keeper, _ process.ID) { _ = send(keeper, syscall.SIGKILL) },
	}
	const otherUser = "setpriv --reuid 65533 "
	for _, user := range []string{"as we are", "root to another user", "without root", "without root to another user"} {
		for ending, end := range endings {
			t.Run(user+"/"+ending, func(t *testing.T) {
				t.Parallel()
				if user != "as we are" && os.Getuid() != 0 {
					t.Skip("needs root")
				}
				change, adjust := "", []func(*exec.Cmd){}
				if strings.HasSuffix(user, "another user") {
					change = otherUser
				}
				if strings.HasPrefix(user, "without root") {
					if adjust = append(adjust, asUser); change != "" {
						adjust = append(adjust, inDelegatedCgroup(t))
					}
				}
				sleeper := change + `sh -c 'echo $$; exec sleep 1000'`
				// A child, a daemon and the command itself, one after the other.
				r := startRunner(t, fmt.Sprintf(`echo $PPID; { %[1]s & } | head -1; { setsid %[1]s & } | head -1; exec %[1]s`, sleeper), adjust...)
				keeper := r.keeper()
				job := []process.ID{r.process(), r.process(), r.process()}
				end(r, keeper, job[2])
				killed := r.exitCode() == 137 && strings.HasPrefix(ending, "KILL")
				for _, id := range append(job, keeper) {
					if killed {
						timeout.Until(t, "the job's processes end", func() bool { return !id.Alive() })
					} else if id.Alive() {
						t.Errorf("process %d outlives Run", id.PID)
					}
				}
			})
		}
	}
}

func TestWhatAJobLeavesIsAskedToEndAndThenKilled(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	r := startRunner(t, `{ sh -c 'trap "echo asked >&4" TERM; echo $$; while :; do sleep 0.01; done' 2>&- & } 4>&3 | head -1; exit 3`, func(cmd *exec.Cmd) {
		cmd.ExtraFiles, cmd.SysProcAttr.Setctty = []*os.File{cmd.Stdout.(*os.File)}, false // the job inherits descriptor 3
	})
	stubborn := r.process()
	r.expect("asked")
	if code := r.exitCode(); code != 3 || stubborn.Alive() {
		t.Errorf("exit code %d, and the process is alive: %v", code, stubborn.Alive())
	}
}

func TestACommandThatCannotStartIsAnError(t *testing.T) {
	notAProgram := filepath.Join(t.TempDir(), "text")
	must.Pass(t, os.WriteFile(notAProgram, []byte("text"), 0o700))
	if _, err := Run(t.Context(), exec.Command(notAProgram), Hooks{Started: func() { t.Error("it started") }}); err == nil || !strings.Contains(err.Error(), "exec format error") || retry.Worthwhile(err) {
		t.Errorf("got %v", err)
	}
}

func TestAHostThatIsOutOfProcessesIsWorthRetrying(t *testing.T) {
	line, helpers, err := os.Pipe()
	must.Pass(t, err)
	must.Pass(t, gob.NewEncoder(helpers).Encode(failureReport(&os.PathError{Op: "fork/exec", Path: "qemu", Err: syscall.EAGAIN})), helpers.Close())
	guard := exec.Command("true")
	must.Pass(t, guard.Start())
	if end := (&keeperClient{orders: gob.NewEncoder(io.Discard)}).await(guard, line, Hooks{Started: func() { t.Error("it started") }}); !retry.Worthwhile(end.err) {
		t.Errorf("got %v", end.err)
	}
}

func TestTheCommandDoesNotInheritTheHelpersOneProcessor(t *testing.T) {
	for _, want := range []string{"7", ""} {
		t.Setenv("GOMAXPROCS", want)
		r := startRunner(t, `echo "$GOMAXPROCS"`)
		if !r.output.Scan() || r.output.Text() != want {
			t.Errorf("GOMAXPROCS is %q, not %q", r.output.Text(), want)
		}
	}
}
