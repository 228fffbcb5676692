package e2e

import (
	"crypto/md5"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/must"
)

// laptop is a user who is not root, has no node, and holds only a reader's key.
type laptop struct {
	operator
	home string
	user *syscall.Credential
}

func (o operator) newLaptop() laptop {
	rigtest.NeedRoot(o.t)
	l := laptop{o, o.path("home"), &syscall.Credential{Uid: 65534, Gid: 65534}} // nobody, since fusermount3 wants a user with a name
	o.run("keygen --from farm.key --role reader --out reader.key")
	o.write("laptop.toml", fmt.Appendf(nil, "origins = [%q, %q]\nkey = %q\n", o.Origins[0].Addr, o.Origins[1].Addr, l.home+"/reader.key"))
	must.Pass(o.t, os.Chmod(o.Dir, 0o711), os.Mkdir(l.home, 0o711), os.Chown(l.home, int(l.user.Uid), int(l.user.Gid)))
	l.give(rigtest.Binary(o.t), o.path("reader.key"), o.path("laptop.toml"))
	return l
}

// give copies files into the user's home.
func (l laptop) give(files ...string) {
	tool(l.t, append([]string{"install", "-m", "700", "-o", fmt.Sprint(l.user.Uid), "-t", l.home}, files...)...)
}

func (l laptop) program(argv ...string) *exec.Cmd {
	cmd := probe.Command(l.t.Context(), argv...)
	cmd.Dir, cmd.SysProcAttr.Credential = l.home, l.user
	cmd.Env = []string{"HOME=" + l.home, "TMPDIR=" + l.home, "PATH=" + l.home + ":" + os.Getenv("PATH"), "SWARMBOOT_CONFIG=" + l.home + "/laptop.toml"}
	return cmd
}

func (l laptop) standalone(flags string, job ...string) *exec.Cmd {
	return l.program(append(strings.Fields("./swarmboot run --standalone "+flags+" --"), job...)...)
}

// withFUSE gives a command mounts of its own, in which /dev/fuse has the mode that udev gives it. A machine that runs tests may have no udev.
// Root may first run a line there.
func (l laptop) withFUSE(cmd *exec.Cmd, asRoot ...string) *exec.Cmd {
	script := fmt.Sprintf(`mount --mkdir -t tmpfs own ../own; mknod -m 666 ../own/fuse c 10 229; mount --bind ../own/fuse /dev/fuse
		%s
		exec setpriv --reuid=%d --regid=%d --clear-groups --pdeathsig=keep "$@"`, strings.Join(asRoot, "\n"), l.user.Uid, l.user.Gid)
	wrapped := l.program(append([]string{"unshare", "--mount", "sh", "-euc", script, "sh"}, cmd.Args...)...)
	wrapped.SysProcAttr.Credential = nil
	return wrapped
}

// ends runs a command that must exit with this code. One that fails must say these parts.
func (l laptop) ends(cmd *exec.Cmd, code int, parts ...string) {
	l.t.Helper()
	out, err := probe.Output(cmd)
	if exitCodeOf(err) != code {
		l.t.Fatalf("%v: got %v, want exit code %d\n%s", cmd.Args, err, code, out)
	}
	l.mentions(fmt.Sprint(err), parts...)
}

func (l laptop) cached(pattern string) []string {
	return must.Get(filepath.Glob(filepath.Join(l.home, ".cache/swarmboot", pattern)))
}

func (o operator) piecesSent() (pieces int64) {
	for _, origin := range runJSON[dashboard.Farm](o, "farm").Origins {
		pieces += origin.Pieces
	}
	return pieces
}

func TestAReaderBootsAGuestWithNoNodeAndNoRoot(t *testing.T) {
	t.Parallel()
	l := newOperator(t, 1).up().newLaptop()
	image := l.publish("rc", "gen:16MiB")
	l.run("tag rc latest")
	guest := linuxJob(t, fmt.Sprintf("dd if=/dev/vda of=/dev/vdb bs=1M oflag=direct && md5sum /dev/vdb | grep %x", md5.Sum(image)))
	for i, argument := range guest {
		if filepath.IsAbs(argument) {
			l.give(argument)
			guest[i] = filepath.Base(argument)
		}
	}
	l.ends(l.standalone("latest --wait 1m --disk copy=blank:16MiB", append(guest, "-drive", "{drive}", "-drive", "{drive:copy}")...), 0)

	l.give(l.path("rc.raw"))
	fetched := func() int64 {
		sent := l.piecesSent()
		l.ends(l.standalone("rc", "qemu-img", "compare", "-f", "raw", "-F", "raw", "rc.raw", "{uri}"), 0)
		return l.piecesSent() - sent
	}
	// A read for which the disk is slow is a miss. Each try starts afresh, so that a cache which takes several runs to fill never passes.
	l.until("a second run reads the whole image from the cache", func() bool {
		l.ends(l.program("rm", "-r", ".cache/swarmboot"), 0)
		first := fetched()
		return first > 0 && fetched() == 0
	})
	if left := l.cached("runs/*/*"); len(left) > 0 {
		t.Errorf("%v is left", left)
	}

	l.ends(l.standalone("rc", "sh", "-c", "exit 7"), 7)
	l.ends(l.standalone("rc", "sh", "-c", connected), 1, "must wait for its guest")
	l.ends(l.standalone("rc", "swarmboot", "status", "--data", ".cache/swarmboot/runs/0/sb-node"), 2, "no host")
	l.ends(l.standalone("unknown", "true"), 1, "unknown")
	l.ends(l.program("sh", "-ec", "mkdir -p runs/7/node; touch runs/7/node/mine; swarmboot run rc --standalone --cache-dir . -- true; ls runs/7/node/mine"), 0)
	l.ends(l.standalone("rc --cache-dir /", "true"), 1, "--cache-dir")
	l.ends(l.standalone("rc --cache-dir "+strings.Repeat("x", 90), "true"), 2, "--cache-dir")
	for _, flag := range []string{"--keep-on-failure", "--resume", "--commit x", "--data d"} {
		l.ends(l.standalone("rc "+flag, "true"), 2, "a node")
	}
	l.fails("run rc --cache-size 1GiB -- true", 2, "needs --standalone")
}

func TestStandaloneRunsShareABoundedCacheAndStayOutOfTheFarm(t *testing.T) {
	t.Parallel()
	const limit = 8 * mib
	l := newOperator(t, 1).up().newLaptop()
	// Each job reads its image once the other runs too, and then stays.
	const job = `touch $0.began; until [ -e a.began -a -e b.began ]; do sleep 0.05; done
		qemu-img compare -f raw -F raw $0.raw "$SWARMBOOT_URI" && touch $0.read && until [ -e end ]; do sleep 0.05; done`
	runs := map[string]*exec.Cmd{}
	for seed, name := range []string{"a", "b"} {
		l.publish(name, fmt.Sprint("gen:64MiB,seed=", 1+seed))
		l.give(l.path(name + ".raw"))
		runs[name] = l.standalone(name+" --cache-size 8MiB", "sh", "-c", job, name)
		runs[name].Stderr = t.Output()
		must.Pass(t, runs[name].Start())
	}
	l.until("both have read their images", func() bool { return !l.lacks("home/a.read") && !l.lacks("home/b.read") })
	l.until("the cache is within its limit", func() bool {
		var total int64
		for _, segment := range l.cached("pieces/*") {
			if info, err := os.Stat(segment); err == nil {
				total += info.Size()
			}
		}
		return total > 0 && total <= limit
	})
	if hosts := runJSON[dashboard.Farm](l.operator, "farm").Hosts; len(hosts) != 1 {
		t.Errorf("the farm's hosts are %+v", hosts)
	}
	if ports := tool(t, "ss", "--listening", "--tcp", "--udp", "--processes"); strings.Contains(ports, fmt.Sprintf("pid=%d,", runs["a"].Process.Pid)) {
		t.Errorf("a run listens:\n%s", ports)
	}

	must.Pass(t, runs["a"].Process.Kill())
	_ = runs["a"].Wait() // it reports the kill
	l.write("home/end", nil)
	must.Pass(t, runs["b"].Wait())
	killed := l.cached("runs/*/*")
	l.ends(l.standalone("a", "true"), 0)
	if left := l.cached("runs/*/*"); len(killed) != 1 || len(left) > 0 {
		t.Errorf("the killed run left %v, and the next run left %v", killed, left)
	}
}

func TestAKilledStandaloneRunLeavesNoFileMounted(t *testing.T) {
	t.Parallel()
	l := newOperator(t, 1).up().newLaptop()
	l.publish("rc", "gen:16MiB")
	l.ends(l.withFUSE(l.program("timeout", "2m", "sh", "-euc", `swarmboot run rc --standalone --file disk -- sh -c 'exec 3<disk; touch opened; sleep 600' &
		until [ -e opened ]; do sleep 0.05; done
		grep -q "$PWD/disk" /proc/mounts
		kill -9 $!
		while grep -q "$PWD/disk" /proc/mounts; do sleep 0.05; done`)), 0)
}

// N2600: without root the mount point is a regular file, which its owner cannot open, and to which a container's root can still write.
func TestAJobWhoseBareMountPointWasWrittenToIsNotCommitted(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.Hosts[0].Flags = []string{"--control-group", "65534"}
	l := o.up().newLaptop()
	must.Pass(t, os.Chmod(o.path("h"), 0o711))
	l.publish("rc", "gen:16MiB")
	l.give(o.Key)
	job := l.withFUSE(l.program("env", "SWARMBOOT_DATA="+o.Hosts[0].Data, "swarmboot", "run", "rc", "--vm", "vm", "--file", "disk", "--commit", "next",
		"--key", filepath.Base(o.Key), "--to", o.Origins.Addrs(), "--", "sh", "-c", "touch started; until [ -e written ]; do sleep 0.05; done"))
	var outside sync.WaitGroup // the mount namespace of the job
	defer outside.Wait()
	outside.Go(func() {
		defer o.write("home/written", nil)
		o.until("the job has started", func() bool { return !o.lacks("home/started") })
		if l.program("sh", "-c", ": <disk").Run() == nil || l.program("sh", "-c", ": >>disk").Run() == nil {
			t.Error("the mount point's owner has opened it")
		}
		tool(t, "dd", "if=/dev/zero", "of="+o.path("home/disk"), "bs=1", "seek=100", "count=1", "conv=notrunc")
	})
	said, err := job.CombinedOutput()
	o.mentions(string(said), "bare mount point")
	if err == nil || o.names() != "rc" {
		t.Errorf("the job gave %v, and the images are %s", err, o.names())
	}
}

func TestAUserWhoIsNotRootGetsAFileAndSharesIt(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.Hosts[0].Flags = []string{"--control-group", "65534"}
	l := o.up().newLaptop()
	must.Pass(t, os.Chmod(o.path("h"), 0o711))
	l.publish("rc", "gen:16MiB")
	l.give(l.path("rc.raw"))
	script := func(text, fuseConf string) *exec.Cmd {
		return l.withFUSE(l.program("env", "SWARMBOOT_DATA="+o.Hosts[0].Data, "sh", "-euc", text),
			"echo "+fuseConf+" >../own/conf; mount --bind ../own/conf /etc/fuse.conf")
	}
	const detach = "\nuntil swarmboot detach vm; do [ $? = 75 ]; done; [ ! -e disk ]" // the file's server hangs up a moment after the last close
	l.ends(script(`swarmboot attach rc --vm vm --file disk --disk data=blank:16MiB
		dd if=disk of=disk.data bs=1M conv=notrunc,fsync; cmp rc.raw disk.data`+detach, ""), 0)
	l.ends(script(`swarmboot attach rc --vm vm --file disk --socket-owner 65534:4002
		cmp rc.raw disk; [ "$(stat -c '%u %g %a' disk)" = '65534 4002 660' ]`+detach, "user_allow_other"), 0)
	l.ends(script("swarmboot attach rc --vm vm --file disk --socket-owner 65534:4002", ""), 2, "user_allow_other")
	l.ends(script("swarmboot attach rc --vm vm --file disk --socket-owner 4001", "user_allow_other"), 2, "include you")
	l.wantDisks("")
}
