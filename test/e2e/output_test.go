package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

// logToPipe gives a machine's daemon a small pipe for its log, and returns the end that nobody reads.
func (o operator) logToPipe(m *rig.Machine) *os.File {
	pipe, wrapper := o.path(m.Name+".pipe"), o.path(m.Name+".sh")
	must.Pass(o.t, syscall.Mkfifo(pipe, 0o600))
	reader := must.Get(os.OpenFile(pipe, os.O_RDONLY|syscall.O_NONBLOCK, 0))
	o.t.Cleanup(func() { reader.Close() })
	must.Get(unix.FcntlInt(reader.Fd(), unix.F_SETPIPE_SZ, 4096))
	script := fmt.Sprintf("#!/bin/sh\ncase $1 in node|origin) exec 2>%q; esac\nexec %q \"$@\"\n", pipe, m.Bin)
	must.Pass(o.t, os.WriteFile(wrapper, []byte(script), 0o700))
	m.Bin = wrapper
	return reader
}

func TestALogsReaderMayStallOrEnd(t *testing.T) {
	for _, fate := range []string{"stalls", "ends"} {
		t.Run(fate, func(t *testing.T) {
			o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1})
			ofOrigin, ofNode := o.logToPipe(o.Origins[0]), o.logToPipe(o.Hosts[0])
			must.Pass(t, o.All().Start())
			o.until("the origin answers", func() bool { _, err := o.try("images"); return err == nil })
			o.publish("rc1", "gen:16MiB,seed=1")
			o.publish("rc2", "gen:16MiB,seed=2")
			if fate == "ends" {
				must.Pass(t, ofOrigin.Close(), ofNode.Close())
			}
			reader, closed, err := os.Pipe()
			must.Pass(t, err, reader.Close())
			defer closed.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for i := range 40 {
				for _, line := range []string{fmt.Sprintf("tag rc%d latest", 1+i%2), "run latest -- true"} {
					cmd := o.command(ctx, line)
					if fate == "ends" {
						cmd.Stderr = closed
					}
					if err := cmd.Run(); err != nil {
						t.Fatalf("%s, in round %d: %v", line, i, err)
					}
				}
			}
		})
	}
}

func TestAJobKeepsTheUsualAnswerToAClosedPipe(t *testing.T) {
	o := newOperator(t, 1).up()
	o.publish("rc1", "gen:16MiB,seed=1")
	o.write("job", []byte("kill -PIPE $$"))
	if code := exitCodeOf(o.command(t.Context(), "run rc1 -- sh job").Run()); code != 128+int(syscall.SIGPIPE) {
		t.Errorf("it exited with %d", code)
	}
}

func TestAResultThatIsLostFailsItsCommand(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc1", "gen:16MiB,seed=1")
	full := must.Get(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	exits := func(want int, lines ...string) {
		for _, line := range lines {
			var log strings.Builder
			cmd := o.command(t.Context(), line)
			cmd.Stdout, cmd.Stderr = full, &log
			if code := exitCodeOf(cmd.Run()); code != want || !strings.Contains(log.String(), "no space left") {
				t.Errorf("%s exited with %d: %s", line, code, &log)
			}
		}
	}
	exits(1, "attach rc1 --vm a", "detach a --keep", "images", "version")
	exits(75, "publish rc1.raw --name rc2", "tag rc1 latest", "untag latest", "rm rc2", "gc") // 1 would say that the farm is unchanged
	o.fails("attach rc2 --vm b", 1, "removed")
}

func TestAJSONLogHasOnlyJSON(t *testing.T) {
	o := operatorOf(t, rig.Config{Hosts: 1, NodeFlags: []string{"--log-format=json"}}).up()
	o.image("rc1", "gen:16MiB,seed=1")
	var log bytes.Buffer
	for _, line := range []string{"publish rc1 --name rc1 --tag latest", "run latest -- true"} {
		cmd := o.command(t.Context(), "--log-format json "+line)
		cmd.Stderr = &log
		must.Pass(t, cmd.Run())
	}
	must.Pass(t, os.WriteFile(o.Key, []byte("damaged"), 0o600))
	o.logs(o.Hosts[0], "keeping the old key")
	for line := range strings.Lines(log.String() + o.Hosts[0].Log()) {
		if !json.Valid([]byte(line)) {
			t.Errorf("the log has %q", line)
		}
	}
}
