package e2e

import (
	"errors"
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
	o := witnessed(t, 1).up()
	left, away := o.Origins[:1], o.Origins[1:]
	o.image("rc1.raw", smallImage+"1")
	o.run("publish rc1.raw --name rc1 --tag latest")
	must.Pass(t, away.Kill())
	data := o.image("rc2.raw", smallImage+"2")
	o.fails("publish rc2.raw --name rc2 --tag latest", 75, away[0].Addr)
	o.fails("publish rc2.raw --name rc2 --min-origins 2", 75, away[0].Addr)
	o.says("publish rc2.raw --name rc2 --tag latest --min-origins 1", "it is on 1 of 2 origins", "latest is now rc2@")
	o.says("attach latest --vm a", "stands on rc2@")

	// The origin that missed the release neither answers for the tag nor takes changes until it has caught up.
	must.Pass(t, errors.Join(left.Kill(), o.Witnesses.Kill()))
	o.start(away)
	o.eventually("attach rc1 --vm b --stale-ok")
	o.fails("attach latest --vm c", 75, "cannot confirm")
	o.fails("publish rc1.raw --name rc2 --min-origins 1", 75, "no majority")
	o.fails("tag rc1 latest", 75, "no majority")

	o.up().eventually("images --check")
	if disk := runJSON[nodeapi.Disk](o, "attach latest --vm c"); disk.Image != "rc2" || disk.Tag != "latest" || disk.Unsure {
		t.Errorf("attached %+v", disk)
	}
	must.Pass(t, errors.Join(left.Kill(), o.Hosts.Wipe()))
	o.start(o.Hosts)
	expect(t, dial(t, o.run("attach latest --vm d")), 0, data)
}

func TestOnePublishMovesSeveralTags(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc1", smallImage+"1")
	o.image("rc2.raw", smallImage+"2")
	o.fails("publish rc2.raw --name rc2 --tag latest --tag rc1", 1, "cannot be a tag")
	o.fails("attach latest --vm early", 1, "not found") // it is all or nothing
	o.says("publish rc2.raw --name rc2 --tag latest --tag nightly", "latest is now rc2@", "nightly is now rc2@")
	o.run("tag rc1 latest")
	o.run("publish rc2.raw --name rc2 --tag latest --tag nightly --tag stable --json", `"tags":["nightly","stable"]`)
	for tag, image := range map[string]string{"latest": "rc1", "nightly": "rc2", "stable": "rc2"} {
		o.run("attach "+tag+" --json --vm "+tag, `"image":"`+image+`"`)
	}
}

// on returns an operator who types on one host.
func (o operator) on(host *rig.Machine) operator {
	o.at = host
	return o
}

func TestOnlyOneSideOfAPartitionBindsAName(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 2, Witnesses: 1, Namespaces: true}).up()
	o.publish("before", smallImage+"3")
	o.run("tag before latest")
	minority, majority := o.on(o.Hosts[0]), o.on(o.Hosts[1])
	must.Pass(t, rig.Group{o.Origins[0], o.Hosts[0]}.Cut())
	data := o.image("rc.raw", smallImage+"1")
	majority.eventually("publish rc.raw --name rc --tag latest --min-origins 1")
	o.image("other.raw", smallImage+"2")
	minority.fails("publish other.raw --name rc --min-origins 1", 75, "no majority")
	minority.refuses(map[string]string{"attach latest --vm a": "cannot confirm", "attach before --vm b": "cannot confirm"})
	minority.says("attach before --vm b --stale-ok", "unconfirmed")
	if runJSON[nodeapi.Disk](majority, "attach before --vm b").Unsure {
		t.Error("a name that a majority confirms came with a warning")
	}
	must.Pass(t, o.All().Heal())
	expect(t, dial(t, minority.eventually("attach latest --vm a")), 0, data)
	o.eventually("images --check")
	minority.fails("publish other.raw --name rc", 1, "never reused")
}
