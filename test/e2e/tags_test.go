package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// says runs a command that must succeed and print these parts, on either stream.
func (o operator) says(line string, parts ...string) {
	o.t.Helper()
	out, err := o.command(o.t.Context(), line).CombinedOutput()
	if err != nil {
		o.t.Fatalf("%s: %v\n%s", line, err, out)
	}
	o.mentions(string(out), parts...)
}

func TestTagsMoveRollBackAndKeepTheirImage(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	first := o.image("rc1.raw", smallImage+"1")
	o.says("publish rc1.raw --name rc1 --tag latest", "latest is now rc1@", "on 2 of 2 origins")
	o.says("attach latest --vm a", "a stands on rc1@", "from the tag latest")
	uri := o.run("attach latest --vm a")

	second := o.image("rc2.raw", smallImage+"2")
	o.says("publish rc2.raw --name rc2 --tag latest", "(it was rc1)")
	expect(t, dial(t, o.run("attach latest --vm b")), 0, second)
	o.fails("attach latest --vm a", 1, "latest has moved to rc2")
	if resumed := o.run("attach latest --vm a --resume"); resumed != uri {
		t.Errorf("the disk moved to %s", resumed)
	}
	expect(t, dial(t, uri), 0, first)

	o.run("tag rc1 latest", "latest is now rc1@", "(it was rc2)")
	o.run("tag latest stable", "stable is now rc1@")
	o.run("detach a --force")
	if history := strings.Fields(o.run("tags latest")); strings.Join([]string{history[6], history[11], history[16]}, " ") != "rc1 rc2 rc1" {
		t.Errorf("the history is %v", history)
	}
	o.run("images", "latest,stable")
	o.fails("rm rc1", 1, "has the tag latest and stable")
	o.until("only its tags keep rc1", func() bool { return strings.Contains(o.run("gc --keep-last 1"), "spared rc1: it has a tag") })

	o.fails("tag rc1 rc2", 1, "cannot be a tag")
	o.fails("tag typo latest", 1, "not found")
	o.fails("tag rc2@000000000000 latest", 1, "has digest")
	o.fails("tag rc1 ../x", 2, "not an image name")
	o.fails("publish rc1.raw --name latest", 1, "is a tag")
	o.fails("rm latest", 1, "untag")
	o.run("untag latest")
	o.run("untag stable")
	o.fails("attach latest --vm c", 1, "not found")
	o.run("rm rc1")
}

func TestAReleaseGoesOutWithAnOriginDown(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	left, away := o.Origins[:1], o.Origins[1:]
	o.image("rc1.raw", smallImage+"1")
	o.run("publish rc1.raw --name rc1 --tag latest")
	must.Pass(t, away.Kill())
	data := o.image("rc2.raw", smallImage+"2")
	o.fails("publish rc2.raw --name rc2 --tag latest", 75, away[0].Addr)
	o.fails("publish rc2.raw --name rc2 --min-origins 2", 75, away[0].Addr)
	o.says("publish rc2.raw --name rc2 --tag latest --min-origins 1", "it is on 1 of 2 origins", "latest is now rc2@")
	o.says("attach latest --vm a", "stands on rc2@", "an origin did not answer")

	// The origin that missed the release neither answers for the tag nor takes changes until it has caught up.
	must.Pass(t, errors.Join(left.Kill(), away.Start()))
	o.until("it serves names", func() bool { _, err := o.try("attach rc1 --vm b"); return err == nil })
	o.fails("attach latest --vm c", 75, "may be out of date")
	o.fails("publish rc1.raw --name rc2 --min-origins 1", 75, "may be out of date")
	o.fails("tag rc1 latest --min-origins 1", 75, "may be out of date")

	must.Pass(t, left.Start())
	o.until("both have rc2", func() bool { out, _ := o.try("images"); return strings.Count(out, "2/2") == 2 })
	// It can be given the image before its own call gets through, and only that ends its doubt.
	o.until("it no longer refuses tags", func() bool { return !strings.Contains(o.run("farm --json"), "refuses tags") })
	if disk := runJSON[nodeapi.Disk](o, "attach latest --vm c"); disk.Image != "rc2" || disk.Tag != "latest" || disk.Unsure {
		t.Errorf("attached %+v", disk)
	}
	must.Pass(t, errors.Join(left.Kill(), o.Hosts.Wipe()))
	o.start(o.Hosts)
	expect(t, dial(t, o.run("attach latest --vm d")), 0, data)
}

// on returns an operator who types on one host.
func (o operator) on(host *rig.Machine) operator {
	o.at = host
	return o
}

func TestANameBoundOnBothSidesOfAPartitionIsNeverAttachedSilently(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 2, Namespaces: true}).up()
	o.publish("before", smallImage+"3")
	must.Pass(t, rig.Group{o.Origins[0], o.Hosts[0]}.Cut())
	var digest string
	for side, host := range o.Hosts {
		o.image("rc.raw", fmt.Sprint(smallImage, side+1))
		o := o.on(host)
		digest = o.run("publish rc.raw --name rc --min-origins 1")
		o.says("attach rc --vm a", "an origin did not answer")
		if runJSON[nodeapi.Disk](o, "attach before --vm b").Unsure {
			t.Error("a name that both origins have came with a warning")
		}
	}
	o.fails("attach rc@"+digest+" --vm c", 1, "has digest")
	must.Pass(t, o.All().Heal())
	o.until("the name is refused", func() bool {
		_, err := o.try("attach rc --vm c --fresh")
		return err != nil && strings.Contains(err.Error(), "disagree")
	})
}
