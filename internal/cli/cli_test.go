package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/swarm"
)

func configFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "farm.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestTheConfigFileSuppliesRequiredFlags(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, "origins = ['a:1', 'b:1']\nlog-level = 'warn'\n[node]\ncache-size = '1GiB'\nrack = 'file'"))
	t.Setenv("SWARMBOOT_RACK", "environment")
	line, _, err := parse([]string{"node", "--background-rate", "1MB/s"})
	if err != nil {
		t.Fatal(err)
	}
	n := line.Host.Node
	if !slices.Equal(n.Origins, []string{"a:1", "b:1"}) || n.CacheSize != 1<<30 || n.Rack != "environment" || n.BackgroundRate != 1e6 {
		t.Errorf("got %+v", n)
	}
	if line.LogLevel.String() != "WARN" {
		t.Errorf("the log level is %v", line.LogLevel)
	}
}

func TestAGuestWaitsAsLongForTheOriginsAsForItsNode(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, "origins = ['a:1']"))
	line, _, err := parse([]string{"node"})
	if err != nil {
		t.Fatal(err)
	}
	if got, want := line.Host.Node.ReadPatience, hypervisor.ReconnectSeconds*time.Second; got != want || swarm.DefaultTimeout != want {
		t.Errorf("the flag's default is %v and the swarm's %v; want %v", got, swarm.DefaultTimeout, want)
	}
}

func TestPublishGoesWhereTheCommandLineSays(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, "store = 'file'\n[publish]\nto = ['file:1']"))
	for flags, want := range map[string][]string{"": {"file:1"}, "--store typed": nil, "--to typed:1": {"typed:1"}} {
		line, _, err := parse(strings.Fields("publish image --name rc " + flags))
		if err != nil {
			t.Fatal(err)
		}
		if got := line.Image.Publish.To; !slices.Equal(got, want) {
			t.Errorf("with %q it publishes to %v, not %v", flags, got, want)
		}
	}
	if _, _, err := parse(strings.Fields("publish image --name rc --store typed --to typed:1")); err == nil {
		t.Error("two destinations were accepted")
	}
}

func TestPublishAndCommitGoToTheOriginsByDefault(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, "origins = ['farm:1']\n[origin]\nstore = 'own'"))
	for flags, want := range map[string][]string{"--tag latest": {"farm:1"}, "--store typed": nil, "--to typed:1": {"typed:1"}} {
		for _, command := range []string{"publish image", "commit vm"} {
			line, _, err := parse(strings.Fields(command + " --name rc " + flags))
			if err != nil {
				t.Fatal(err)
			}
			if got := slices.Concat(line.Image.Publish.To, line.Host.Commit.To); !slices.Equal(got, want) {
				t.Errorf("%s %s goes to %v, not %v", command, flags, got, want)
			}
		}
	}
}

func TestExitCodes(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, ""))
	empty := t.TempDir()
	for _, c := range []struct {
		code int
		args []string
	}{
		{0, []string{"version"}},
		{exitUsage, []string{"version", "--config", filepath.Join(empty, "missing")}},
		{exitUsage, []string{"version", "--config", configFile(t, "no-such-flag = 1")}},
		{exitUsage, []string{"attach", "rc", "--data", empty}},
		{exitUsage, []string{"attach", "rc", "--data", empty, "--vm", "a", "--size", "big"}},
		{exitUsage, []string{"attach", "rc", "--data", empty, "--vm", "a", "--size", "513"}},
		{exitUsage, []string{"attach", "rc", "--data", empty, "--vm", "a", "--socket-owner", "no such user"}},
		{exitUsage, []string{"status", "--data", filepath.Join(empty, strings.Repeat("d", 100))}},
		{exitRetry, []string{"status", "--data", empty}},
	} {
		if code := Main(c.args); code != c.code {
			t.Errorf("%q exited with %d, not %d", c.args, code, c.code)
		}
	}
}
