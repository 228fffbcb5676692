package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/browsertest"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// watchedFarm is a rig whose daemons each have a monitoring port.
type watchedFarm struct {
	*rig.Rig
	t *testing.T
}

func newWatchedFarm(t *testing.T, hosts int) watchedFarm {
	flags := []string{"--monitor", "127.0.0.1:0"}
	return watchedFarm{rigtest.New(t, rig.Config{Hosts: hosts, RackSize: 2, NodeFlags: flags, OriginFlags: flags}), t}
}

func (f watchedFarm) farm(args ...string) (string, error) {
	return probe.Output(f.Hosts[0].Command(f.t.Context(), append([]string{"farm", "--origins", f.Origins.Addrs(), "--key", f.Key}, args...)...))
}

// until waits for a condition, which returns what it saw.
func (f watchedFarm) until(what string, condition func() (saw any, ok bool)) {
	f.t.Helper()
	var saw any
	wait := poll.Wait{Limit: time.Minute, Every: 100 * time.Millisecond}
	if !wait.Holds(func() (ok bool) { saw, ok = condition(); return ok }) {
		f.t.Fatalf("waiting for %s, last saw %+v", what, saw)
	}
}

func (f watchedFarm) await(what string, condition func(dashboard.Farm) bool) {
	f.t.Helper()
	f.until(what, func() (any, bool) {
		out, err := f.farm("--json")
		must.Pass(f.t, err)
		var seen dashboard.Farm
		must.Pass(f.t, json.Unmarshal([]byte(out), &seen))
		return out, condition(seen)
	})
}

func (f watchedFarm) url(m *rig.Machine) (url string) {
	f.until("the monitoring port", func() (any, bool) {
		url = regexp.MustCompile(`http://127\.[\d.]+:\d+`).FindString(m.Log())
		return m.Log(), url != ""
	})
	return url
}

// get returns the status and the body.
func (f watchedFarm) get(m *rig.Machine, path string) (int, string) {
	f.t.Helper()
	reply, err := http.Get(f.url(m) + path)
	must.Pass(f.t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	must.Pass(f.t, err)
	return reply.StatusCode, string(body)
}

// answers waits for a status, with a body that has some words.
func (f watchedFarm) answers(m *rig.Machine, path string, want int, words ...string) {
	f.t.Helper()
	f.until(fmt.Sprintln(m.Name, path, want, words), func() (any, bool) {
		status, body := f.get(m, path)
		return body, status == want && strings.Contains(body, strings.Join(words, " "))
	})
}

func (f watchedFarm) expectText(text string, parts ...string) {
	f.t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			f.t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

func (f watchedFarm) expectMetrics(m *rig.Machine, lines ...string) {
	f.t.Helper()
	f.until(fmt.Sprint("the metrics ", lines), func() (any, bool) {
		_, text := f.get(m, "/metrics")
		if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
			f.t.Fatal(problems, err)
		}
		for _, line := range lines {
			if !strings.Contains(text, "\nswarmboot_"+line+"\n") {
				return text, false
			}
		}
		return text, true
	})
}

func TestWatchingAStorm(t *testing.T) {
	t.Parallel()
	const hosts, reads, markup = 4, 16, `<b id="rack">r&d</b>`
	f := newWatchedFarm(t, hosts)
	f.Hosts[3].Rack = markup
	_, err := f.Publish(t.Context(), "rc", "gen:64MiB")
	must.Pass(t, err, f.Origins.Start())
	for _, origin := range f.Origins { // an origin counts every read only of the hosts that start after it
		f.answers(origin, "/healthz", http.StatusOK)
	}
	must.Pass(t, f.Up(t.Context()))
	for i, host := range f.Hosts {
		uri, err := host.Attach(t.Context(), "rc", fmt.Sprint("vm", i))
		must.Pass(t, err)
		disk, err := nbd.Dial(t.Context(), uri)
		must.Pass(t, err)
		for read := range int64(reads) {
			must.Pass(t, disk.ReadAt(make([]byte, mib), read*mib))
		}
		disk.Close()
	}
	f.await("every boot to finish", func(s dashboard.Farm) bool {
		sent, distinct := s.Origins[0].Bytes+s.Origins[1].Bytes, s.Origins[0].DistinctBytes+s.Origins[1].DistinctBytes
		return len(s.Images) == 1 && s.Images[0].Boots == hosts && s.Images[0].Reads == hosts*reads && s.Counts.Booting == 0 &&
			s.Images[0].FromPeers > 0 && s.Images[0].FromOrigins > 0 && distinct > 0 && sent >= s.Total.FromOrigins
	})
	must.Pass(t, f.Hosts[0].Detach(t.Context(), "vm0"))
	must.Pass(t, f.Hosts[3].Only().Kill())
	f.await("the detach and the missing host", func(s dashboard.Farm) bool { return s.Counts == dashboard.Counts{Up: 3, Missing: 1, VMs: 2} })

	out, err := f.farm()
	must.Pass(t, err)
	f.expectText(out, "3 up", "1 missing", f.Hosts[3].Addr, "image rc: 4 boots", "64 reads", "vm0")
	out, err = f.farm("--vm", "vm0")
	must.Pass(t, err)
	f.expectText(out, "VM vm0 on "+f.Hosts[0].Addr, "ended", "for peers")
	var named []dashboard.VM
	out, err = f.farm("--vm", "vm0", "--json")
	must.Pass(t, errors.Join(err, json.Unmarshal([]byte(out), &named)))
	if len(named) != 1 || named[0].WaitPeer+named[0].WaitOrigin <= 0 {
		t.Errorf("the first VM to boot must have waited for the network: %s", out)
	}
	_, err = f.farm("--vm", "nobody")
	f.expectText(fmt.Sprint(err), `no host has reported a VM named "nobody"`)

	f.expectMetrics(f.Hosts[0], "node_read_seconds_count 16", "node_origins 2", `node_disks{state="attached"} 0`)
	f.expectMetrics(f.Origins[0], "farm_read_seconds_count 64", `farm_hosts{state="missing"} 1`, "farm_vms 2")

	t.Run("in a browser", func(t *testing.T) {
		page := browsertest.Open(t, f.url(f.Origins[0])+"/?q=vm1")
		page.Await(`document.querySelector("#images").innerText.includes("` + f.Origins[0].Addr + `")`)
		watchedFarm{f.Rig, t}.expectText(page.Eval("document.body.innerHTML"), `<dd id="up">3</dd>`, `<dd id="missing" class="bad">1</dd>`,
			"Slowest boots of rc", "“vm1”", `<b>&lt;b id="rack"&gt;r&amp;d&lt;/b&gt;</b>`, `<polyline class="peers"`)
	})

	_, err = probe.Output(f.Hosts[0].Command(t.Context(), "forget", "--force", f.Hosts[3].Addr, "--origins", f.Origins.Addrs(), "--key", f.Key))
	must.Pass(t, err)
	f.await("the host to be forgotten", func(s dashboard.Farm) bool { return len(s.Hosts) == 3 })
}

func TestHealthAsOriginsFail(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 1)
	notices, err := net.ListenPacket("unixgram", filepath.Join(f.Dir, "notify"))
	must.Pass(t, err)
	defer notices.Close()
	f.Origins[0].Env = []string{"NOTIFY_SOCKET=" + notices.LocalAddr().String()}
	must.Pass(t, f.Up(t.Context()))
	must.Pass(t, notices.SetReadDeadline(time.Now().Add(time.Minute)))
	notice := make([]byte, 100)
	n, _, err := notices.ReadFrom(notice)
	must.Pass(t, err)
	f.expectText(string(notice[:n]), "READY=1")

	answers := f.answers
	for _, m := range f.All() {
		answers(m, "/healthz", http.StatusOK)
		answers(m, "/readyz", http.StatusOK)
	}
	must.Pass(t, f.Origins[0].Only().Kill())
	f.await("one origin", func(s dashboard.Farm) bool { return !s.Origins[0].Up && s.Counts.Up == 1 })
	must.Pass(t, f.Origins[1].Only().Kill())
	answers(f.Hosts[0], "/readyz", http.StatusServiceUnavailable)
	answers(f.Hosts[0], "/healthz", http.StatusOK)
	_, err = f.farm()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 75 {
		t.Errorf("with no origin, farm gave %v", err)
	}
	must.Pass(t, f.Origins.Start())
	answers(f.Hosts[0], "/readyz", http.StatusOK)
}

func TestOnlyAChosenMonitoringPortMustBeFree(t *testing.T) {
	t.Parallel()
	f := watchedFarm{rigtest.New(t, rig.Config{Hosts: 2}), t}
	must.Pass(t, f.Up(t.Context()))
	for _, pair := range []rig.Group{f.Hosts, f.Origins} {
		f.until("one of two daemons to do without", func() (any, bool) {
			logs := pair[0].Log() + pair[1].Log()
			return logs, strings.Contains(logs, "no monitoring port")
		})
	}
	f.await("the whole farm", func(s dashboard.Farm) bool { return s.Origins[0].HostsUp == 2 && s.Origins[1].HostsUp == 2 })

	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must.Pass(t, err)
	defer taken.Close()
	_, err = probe.Output(f.Hosts[0].Command(t.Context(), "origin", "--store", t.TempDir(), "--key", f.Key,
		"--listen", "127.0.0.1:0", "--monitor", taken.Addr().String()))
	f.expectText(fmt.Sprint(err), "--monitor: listen", "address already in use")
}
