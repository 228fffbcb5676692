package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// operator types commands in a rig's folder. The environment names the origins, the key and the first host.
type operator struct {
	*rig.Rig
	t  *testing.T
	at *rig.Machine // nil = the first host
}

func newOperator(t *testing.T, hosts int) operator {
	return operatorOf(t, rig.Config{Hosts: hosts})
}

// witnessed is newOperator with a witness beside the two origins.
func witnessed(t *testing.T, hosts int) operator {
	return operatorOf(t, rig.Config{Hosts: hosts, Witnesses: 1})
}

func operatorOf(t *testing.T, c rig.Config) operator {
	c.RackSize, c.Env = 2, []string{"SWARMBOOT_MONITOR=off"}
	return operator{Rig: rigtest.New(t, c), t: t}
}

// up returns once every origin has heard from every host, which a host that serves does not imply.
func (o operator) up() operator {
	must.Pass(o.t, o.Up(o.t.Context()))
	o.originsCount(len(o.Hosts))
	return o
}

// originsCount waits until each origin has this many hosts up.
func (o operator) originsCount(hosts int) {
	o.t.Helper()
	o.until(fmt.Sprint("each origin has ", hosts, " hosts up"), func() bool {
		return !slices.ContainsFunc(runJSON[dashboard.Farm](o, "farm").Origins, func(origin dashboard.Origin) bool { return origin.HostsUp != hosts })
	})
}

// command splits a line at spaces.
func (o operator) command(ctx context.Context, line string) *exec.Cmd {
	host := cmp.Or(o.at, o.Hosts[0])
	cmd := host.Command(ctx, strings.Fields(line)...)
	cmd.Dir = o.Dir
	cmd.Env = append(cmd.Env, "SWARMBOOT_ORIGINS="+o.Origins.Addrs(), "SWARMBOOT_TO="+o.Origins.Addrs(),
		"SWARMBOOT_KEY="+o.Key, "SWARMBOOT_DATA="+host.Data)
	return cmd
}

func (o operator) try(line string) (string, error) {
	ctx, cancel := context.WithTimeout(o.t.Context(), time.Minute)
	defer cancel()
	return probe.Output(o.command(ctx, line))
}

// run returns the output of a command that must succeed and print these parts.
func (o operator) run(line string, parts ...string) string {
	o.t.Helper()
	out, err := o.try(line)
	must.Pass(o.t, err)
	o.mentions(out, parts...)
	return out
}

// fails runs a command that must end with this code, and name this cause.
func (o operator) fails(line string, code int, cause string) {
	o.t.Helper()
	_, err := o.try(line)
	exit, ok := errors.AsType[*exec.ExitError](err)
	if !ok || exit.ExitCode() != code {
		o.t.Errorf("%s: got %v, want exit code %d", line, err, code)
		return
	}
	said, _, _ := strings.Cut(err.Error(), " (exit status")
	o.mentions(said, cause)
}

func (o operator) mentions(text string, parts ...string) {
	o.t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			o.t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

func (o operator) until(what string, holds func() bool) {
	o.t.Helper()
	poll.Wait{Limit: time.Minute, Every: 50 * time.Millisecond}.Until(o.t, what, holds)
}

// eventually repeats a command until it succeeds, and checks that it then prints these parts.
func (o operator) eventually(line string, parts ...string) (out string) {
	o.t.Helper()
	var err error
	if !(poll.Wait{Limit: time.Minute, Every: 50 * time.Millisecond}).Holds(func() bool { out, err = o.try(line); return err == nil }) {
		o.t.Fatal(err)
	}
	o.mentions(out, parts...)
	return out
}

func (o operator) logs(m *rig.Machine, text string) {
	o.t.Helper()
	o.until(m.Name+" logs "+text, func() bool { return strings.Contains(m.Log(), text) })
}

func (o operator) path(name string) string { return filepath.Join(o.Dir, name) }

func (o operator) write(name string, data []byte) {
	must.Pass(o.t, os.WriteFile(o.path(name), data, 0o600))
}

// image writes a generated image to a file.
func (o operator) image(name, spec string) []byte {
	source, err := synth.Open(spec)
	must.Pass(o.t, err)
	data := make([]byte, source.Size())
	_, err = source.ReadAt(data, 0)
	must.Pass(o.t, err)
	o.write(name, data)
	return data
}

// publish sends a generated image to the origins.
func (o operator) publish(name, spec string) []byte {
	data := o.image(name+".raw", spec)
	o.run("publish " + name + ".raw --name " + name)
	return data
}

func (o operator) names() string {
	var names []string
	for _, image := range runJSON[[]struct{ Name string }](o, "images") {
		names = append(names, image.Name)
	}
	return strings.Join(names, " ")
}

func runJSON[T any](o operator, line string) (result T) {
	o.t.Helper()
	must.Pass(o.t, json.Unmarshal([]byte(o.run(line+" --json")), &result))
	return result
}
