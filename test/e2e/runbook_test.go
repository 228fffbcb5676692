package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// jobUser is a member of the group that deploy.md calls vm-jobs.
var jobUser = &syscall.Credential{Uid: 5001, Gid: 5001, Groups: []uint32{4321}}

// A manualFarm has deploy.md's keys and config file, and runs the manual's commands as its pages have them.
type manualFarm struct {
	operator
	places  *strings.Replacer // from the manual's machines, folder and group to this farm's
	timeout time.Duration     // for a script
}

func newManualFarm(t *testing.T, hosts int) manualFarm {
	rigtest.NeedRoot(t)
	tool(t, "qemu-io", "--version")
	o := witnessed(t, hosts)
	f := manualFarm{o, strings.NewReplacer("origin1.example.com:7400", o.Origins[0].Addr, "origin2.example.com:7400", o.Origins[1].Addr,
		"ci.example.com:7400", o.Witnesses[0].Addr, "/etc/swarmboot", o.path("etc"), "vm-jobs", fmt.Sprint(jobUser.Groups[0]), "sudo ", ""), 2 * time.Minute}
	must.Pass(t, os.Mkdir(o.path("etc"), 0o755), os.Chmod(o.Dir, 0o711), os.Chmod(o.path("h"), 0o711),
		os.WriteFile(o.path("etc/swarmboot.toml"), []byte(f.block("deploy", "3. Write one config file", "")), 0o644))
	tool(t, "install", rigtest.Binary(t), o.path("swarmboot"))
	f.do(f.block("deploy", "2. Make the keys", "--from")) // the rig has made farm.key
	f.do(f.block("deploy", "5. Start the hosts", "jobs.key"))
	for _, m := range o.All() {
		m.Env = append(m.Env, "SWARMBOOT_CONFIG="+o.path("etc/swarmboot.toml"))
	}
	for _, m := range o.Members() { // only the config file names their peers
		m.Daemon = []string{"env", "-u", "SWARMBOOT_PEERS", m.Bin, strings.TrimRight(m.Name, "01"), "--store", m.Data, "--listen", m.Addr, "--key", o.path("origin.key")}
	}
	o.up()
	return f
}

// block returns those of the indented lines under a page's heading that contain a word.
func (f manualFarm) block(page, heading, word string) string {
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile("../../docs/"+page+".md"))), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	lines := regexp.MustCompile(`(?m)^    .*`+regexp.QuoteMeta(word)+`.*\n`).FindAllString(section, -1)
	if len(lines) == 0 {
		f.t.Fatalf("%s.md has no commands under %q", page, heading)
	}
	return f.places.Replace(strings.Join(lines, ""))
}

// shell runs a script on a host. Only the config file names the origins and the keys.
func (f manualFarm) shell(host *rig.Machine, user *syscall.Credential, script string, env ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), f.timeout)
	defer cancel()
	cmd := probe.Command(ctx, "sh", "-euc", script)
	cmd.Dir, cmd.SysProcAttr.Credential = f.Dir, user
	cmd.Env = append([]string{"PATH=" + f.Dir + ":" + os.Getenv("PATH"), "SWARMBOOT_CONFIG=" + f.path("etc/swarmboot.toml"), "SWARMBOOT_DATA=" + host.Data}, env...)
	return probe.Output(cmd)
}

func (f manualFarm) do(script string, env ...string) string {
	f.t.Helper()
	out, err := f.shell(f.Hosts[0], nil, script, env...)
	must.Pass(f.t, err)
	return out
}

func exitCodeOf(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}

func TestTheDeployedConfigLetsAJobCommit(t *testing.T) {
	t.Parallel()
	f := newManualFarm(t, 1)
	disk := f.image("build.raw", "gen:16MiB")
	tool(t, "qemu-img", "convert", "-O", "qcow2", f.path("build.raw"), f.path("build.qcow2"))
	f.do(f.block("deploy", "6. Publish an image", ""))
	commit := regexp.MustCompile("swarmboot commit [^`]*").Find(must.Get(os.ReadFile("../../docs/deploy.md")))
	_, err := f.shell(f.Hosts[0], jobUser,
		`! swarmboot run latest --vm VM --keep-on-failure -- qemu-io -f raw -c 'write -P 7 64k 4k' -c no-such-command {uri}; `+string(commit))
	must.Pass(t, err)
	copy(disk[64<<10:], bytes.Repeat([]byte{7}, 4<<10))
	f.write("want.raw", disk)
	f.run("run failed-1 -- qemu-img compare -f raw -F raw {uri} want.raw", "identical")
	if _, err := f.shell(f.Hosts[0], jobUser, "swarmboot commit VM --name rc2"); err == nil || !strings.Contains(err.Error(), "failed-") {
		t.Errorf("a job took a release's name: %v", err)
	}
}

func TestTheRunbookRunsAsWritten(t *testing.T) {
	t.Parallel()
	f := newManualFarm(t, 2)
	step := func(heading string) string { return f.block("runbook", heading, "") }
	f.write("old.raw", bytes.Repeat([]byte{1}, 4096))
	f.do(`swarmboot publish old.raw --name base --key ci.key
		for n in $(seq 10); do swarmboot publish old.raw --name build-$n --tag latest --key ci.key; done
		for n in $(seq 30); do swarmboot publish old.raw --name failed-$n --key jobs.key; done`)

	var artifact bytes.Buffer
	packer := gzip.NewWriter(&artifact)
	must.Get(packer.Write(f.image("build.raw", "gen:16MiB")))
	must.Pass(t, packer.Close(), os.Chmod(f.path("build.raw"), 0o644))
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(artifact.Bytes()) }))
	defer web.Close()
	build := func(number string) []string {
		return []string{"BUILD=" + number, "ARTIFACT=" + web.URL + "/build.raw.gz", fmt.Sprintf("ARTIFACT_SHA256=%x", sha256.Sum256(artifact.Bytes()))}
	}

	must.Pass(t, os.WriteFile(f.path("test.sh"), []byte(`#!/bin/sh -e
		qemu-img compare -f raw -F raw "$SWARMBOOT_URI" build.raw
		qemu-io -f raw -c 'write -P 7 64k 4k' "$SWARMBOOT_URI"
		exit $RESULT`), 0o755))
	job := func(host *rig.Machine, name string, result, want int) error {
		_, err := f.shell(host, jobUser, step("1. Start the jobs"), "BUILD=11", "JOB="+name, fmt.Sprint("RESULT=", result))
		if exitCodeOf(err) != want {
			return fmt.Errorf("%s did not exit with %d: %w", name, want, err)
		}
		return nil
	}
	var jobs errgroup.Group
	for i, result := range []int{0, 0, 0, 9} {
		jobs.Go(func() error { return job(f.Hosts[i%2], fmt.Sprint("job", i), result, result) })
	}
	f.do(step("2. Publish"), build("11")...)
	must.Pass(t, jobs.Wait())
	for _, f.at = range f.Hosts {
		f.wantDisks("")
	}
	f.at = nil
	f.do(`swarmboot run failed-job3 -- qemu-io -f raw -c 'read -P 7 64k 4k' {uri}`)

	f.do(step("3. Promote and clean up"), "BUILD=11")
	f.run("run latest -- qemu-img compare -f raw -F raw {uri} build.raw", "identical")
	names := strings.Fields(f.names())
	if len(names) != 1+10+30 || slices.Contains(names, "build-1") || slices.Contains(names, "failed-1") {
		t.Errorf("retention left %v", names)
	}

	for _, origin := range f.Origins { // hosts report once a second
		f.until("the job is reported", func() bool { _, err := f.try("farm --vm job3 --origins " + origin.Addr); return err == nil })
	}
	f.mentions(f.do(step("1. Find the cause"), "JOB=job3"), "job3", "build-11")
	f.do(step("2. Roll back a build"), "BUILD=11", "GOOD=10")
	f.run("run latest -- qemu-img compare -f raw -F raw {uri} old.raw", "identical")
	f.do(step("3. Take a host out"))
	must.Pass(t, job(f.Hosts[0], "refused", 0, 75))
	f.do(step("4. Finish"))
	must.Pass(t, job(f.Hosts[0], "again", 0, 0))

	// With an origin down, the runbook adds --min-origins 1. Its store is then replaced.
	must.Pass(t, f.Origins[1:].Wipe())
	f.do(strings.Replace(step("2. Publish"), "--key", "--min-origins 1 --key", 1), build("12")...)
	f.up().eventually("images --check", "build-12")

	// With no host up, the build goes on.
	must.Pass(t, f.Hosts.Kill())
	f.do(step("2. Publish"), build("13")...)
	f.run("images --check", "build-13")
}
