// Package commands_test takes the real binary through an operator's work with origins and keys.
package commands_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/originapi"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { os.Exit(rigtest.Main{M: m}.Run()) }

var timeout = poll.Wait{Limit: time.Minute, Every: 50 * time.Millisecond}

type operator struct {
	*testing.T
	*rig.Rig
}

// run runs a command with the farm's settings in the environment.
func (o operator) run(args ...string) (stdout, stderr string, code int) {
	command := exec.CommandContext(o.Context(), rigtest.Binary(o.T), args...)
	command.Env = append(os.Environ(), "SWARMBOOT_KEY="+o.Key, "SWARMBOOT_ORIGINS="+o.Origins.Addrs(), "SWARMBOOT_TO="+o.Origins.Addrs())
	var out, errs strings.Builder
	command.Stdout, command.Stderr = &out, &errs
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		must.Pass(o, err)
	}
	return out.String(), errs.String(), command.ProcessState.ExitCode()
}

func (o operator) expect(wantCode int, wantText string, args ...string) {
	o.Helper()
	if stdout, stderr, code := o.run(args...); code != wantCode || !strings.Contains(stdout+stderr, wantText) {
		o.Fatalf("%v: exit %d, want %d and %q:\n%s%s", args, code, wantCode, wantText, stdout, stderr)
	}
}

func (o operator) await(what string, ok func([]originapi.Listing) bool) {
	o.Helper()
	timeout.Until(o, what, func() bool {
		var listings []originapi.Listing
		stdout, _, code := o.run("images", "--json")
		return code == 0 && json.Unmarshal([]byte(stdout), &listings) == nil && ok(listings)
	})
}

func (o operator) image(seed byte) (path string, data []byte) {
	path, data = filepath.Join(o.TempDir(), "image"), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	must.Pass(o, os.WriteFile(path, data, 0o644))
	return path, data
}

func (o operator) wantDisk(uri string, want []byte) {
	o.Helper()
	disk, err := nbd.Dial(o.Context(), uri)
	must.Pass(o, err)
	defer disk.Close()
	got := make([]byte, len(want))
	if must.Pass(o, disk.ReadAt(got, 0)); !bytes.Equal(got, want) {
		o.Fatal("the guest read wrong bytes")
	}
}

func TestOperatorsDay(t *testing.T) {
	o := operator{t, rigtest.New(t, rig.Config{Hosts: 1})}
	host := o.Hosts[0]
	must.Pass(o, o.Up(t.Context()))
	ci, node := filepath.Join(t.TempDir(), "ci.key"), filepath.Join(t.TempDir(), "node.key")
	o.expect(0, "publisher key", "keygen", "--from", o.Key, "--role", "publisher", "--out", ci)
	o.expect(0, "node key", "keygen", "--from", o.Key, "--role", "node", "--out", node)
	o.expect(1, "never overwritten", "keygen", "--out", node)

	first, firstData := o.image(1)
	second, _ := o.image(2)
	o.expect(2, "publisher role is needed", "publish", first, "--name", "rc1", "--key", node)
	o.expect(0, "", "publish", first, "--name", "rc1", "--key", ci)
	must.Pass(o, o.Origins[1:].Kill())
	o.expect(75, o.Origins[1].Addr, "publish", second, "--name", "rc2")
	must.Pass(o, o.Origins.Start())
	o.await("both origins answer", func([]originapi.Listing) bool { return true })
	o.expect(0, "", "publish", second, "--name", "rc2")
	o.expect(0, `"sent":0`, "publish", second, "--name", "rc2", "--json")
	o.expect(1, "never reused", "publish", second, "--name", "rc1")

	// A VM's image outlasts its name, its host's death, and the loss of each origin's disk in turn.
	uri, err := host.Attach(t.Context(), "rc1", "vm")
	must.Pass(o, err)
	must.Pass(o, o.Hosts.Wipe())
	o.expect(0, "spared rc1", "gc", "--keep-last", "1")
	for _, origin := range o.Origins {
		must.Pass(o, origin.Only().Wipe())
		must.Pass(o, o.Origins.Start())
		o.await("the origin catches up", func(l []originapi.Listing) bool { return len(l) == 2 && len(l[0].Origins)+len(l[1].Origins) == 4 })
	}
	o.expect(0, "stays for the VMs on 1 host", "rm", "rc1")
	o.expect(0, "still in use", "gc")
	must.Pass(o, o.Up(t.Context()))
	o.wantDisk(uri, firstData)
	timeout.Until(o, "an origin knows that the host is back", func() bool {
		_, stderr, _ := o.run("forget", host.Addr)
		return !strings.Contains(stderr, "has VMs")
	})
	o.expect(1, "is up", "forget", host.Addr)
	must.Pass(o, o.Hosts.Stop())
	timeout.Until(o, "the origins see the connections close", func() bool { _, _, code := o.run("forget", host.Addr, "--force"); return code == 0 })
	o.expect(0, `"trash":[{"image":"rc1"`, "gc", "--json") // the host and the origins have restarted
	o.expect(0, `"images":["rc1"]`, "gc", "--json", "--grace", "0")

	must.Pass(o, o.Origins[:1].Corrupt())
	must.Pass(o, os.WriteFile(filepath.Join(o.Origins[0].Data, "log.json"), []byte("damaged"), 0o644))
	o.expect(75, "cannot repair", "verify", "--store", o.Origins[0].Data, "--origins", o.Origins[0].Addr)
	o.expect(1, "repaired", "verify", "--store", o.Origins[0].Data)
	o.expect(1, "log.json is damaged", "verify", "--store", o.Origins[0].Data)
	must.Pass(o, o.Origins.Start()) // it takes the log from the other
	o.await("the origin has started", func(l []originapi.Listing) bool { return len(l) == 1 && len(l[0].Origins) == 2 })
	must.Pass(o, o.Origins[:1].Stop())
	o.expect(0, "1 image: 0 damaged", "verify", "--store", o.Origins[0].Data)
	o.expect(1, "no store", "verify", "--store", filepath.Dir(o.Origins[0].Data))
	must.Pass(o, os.Remove(filepath.Join(o.Origins[0].Data, "images", "rc2.json")))
	o.expect(0, "no record of it; repaired", "verify", "--store", o.Origins[0].Data)
	must.Pass(o, o.Origins.Start())
	o.await("the repaired origin serves", func(l []originapi.Listing) bool { return len(l) == 1 && len(l[0].Origins) == 2 })
}
