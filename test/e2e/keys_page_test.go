package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/must"
)

// keysPage follows docs/keys.md on a farm whose keys are those of the deployment page.
type keysPage struct {
	operator
	text string
}

// command returns the page's first command that has a part, with its placeholders filled in.
func (p keysPage) command(part string, placeholders ...string) string {
	p.t.Helper()
	for _, match := range regexp.MustCompile("(?:    |`)swarmboot ([^`\n]+)").FindAllStringSubmatch(p.text, -1) {
		if strings.Contains(match[1], part) {
			return strings.NewReplacer(placeholders...).Replace(match[1])
		}
	}
	p.t.Fatalf("the page has no command with %q", part)
	return ""
}

// rotate takes one step of a rotation, the hosts first.
func (p keysPage) rotate(step string) {
	for role, label := range map[string]string{"node": "hosts-2", "origin": "origins", "publisher": "ci"} {
		p.run(p.command(step, "ROLE", role, "FILE", "issued.key") + " --label " + label)
		must.Pass(p.t, os.Rename(p.path("issued.key"), p.path(label+".key")))
	}
	p.giveKey("hosts-2.key", p.Hosts)
	p.comesToSay(p.command("farm --key"), "other-key")
	p.giveKey("origins.key", p.Members())
	p.until("farm shows no daemon that was missed", func() bool {
		out, _ := p.try(p.command("farm --key") + " --json")
		var farm dashboard.Farm
		return json.Unmarshal([]byte(out), &farm) == nil && len(farm.Troubled()) == 0 && !strings.Contains(out, "its key is of")
	})
}

func (p keysPage) isRefused(key string) {
	p.t.Helper()
	p.until(key+" is refused", func() bool {
		_, err := p.try("tag busy stolen --key " + key)
		return exitCodeOf(err) == 1 && strings.Contains(err.Error(), "wrong key")
	})
}

func TestTheKeysPageWorksAsWritten(t *testing.T) {
	t.Parallel()
	p := keysPage{withTinyCaches(t, 2, 1), string(must.Get(os.ReadFile("../../docs/keys.md")))}
	p.write("farm.key", must.Get(os.ReadFile(p.Key)))
	p.issue("origin", "origins")
	p.issue("node", "hosts")
	p.issue("publisher", "ci")
	p.giveKey("origins.key", p.Members())
	p.giveKey("hosts.key", p.Hosts)
	guestsGoOn := p.up().keepGuestsBusy(p.Hosts)
	p.run(p.command("--role reader"))
	p.eventually("images --key reader.key", "busy")
	p.fails("rm busy --key reader.key", 2, "role")
	p.eventually("warm busy --farm --key ci.key")
	p.logs(p.Origins[0], `msg="passed on a warm" image=busy key=ci`)

	p.issue("node", "hosts-2")
	p.giveKey("hosts-2.key", p.Hosts)
	for _, origin := range p.Origins {
		p.until("each host shows its new key", func() bool {
			out, _ := p.try(p.command("hosts --key") + " --origins " + origin.Addr)
			return strings.Count(out, "hosts-2") == len(p.Hosts)
		})
	}
	if out := p.run(p.command("revoke LABEL --key farm.key", "LABEL", "hosts")); strings.Contains(out, "not confirmed") {
		t.Error(out)
	}
	p.until("some member logs who revoked it", func() bool {
		return slices.ContainsFunc(p.Members(), func(m *rig.Machine) bool {
			return regexp.MustCompile(`label=hosts .*key=\(farm\)`).MatchString(m.Log())
		})
	})
	guestsGoOn()

	p.run(p.command("keygen --out new.key"))
	p.run(p.command("--out farm-both.key"))
	p.run(p.command("--out new-both.key"))
	for i, step := range []string{"ROLE --trust new.key", "ROLE --trust farm.key"} {
		p.rotate(step)
		label := fmt.Sprint("leaked-", i)
		p.run(p.command(step, "ROLE", "publisher", "FILE", label+".key") + " --label " + label)
		p.eventually("tag busy " + label + " --key " + label + ".key")
		p.until("the first revoke asks for the second", func() bool {
			_, err := p.try(p.command("--key farm-both.key", "LABEL", label))
			return exitCodeOf(err) == 75 && strings.Contains(err.Error(), "still works")
		})
		p.eventually(p.command("--key new-both.key", "LABEL", label), "for good")
		p.isRefused(label + ".key")
		guestsGoOn()
	}
	p.rotate("--from new.key --role ROLE --out")
	p.isRefused("farm-both.key")
	p.eventually("tag busy latest --key ci.key")
	guestsGoOn()
}
