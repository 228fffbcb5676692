package e2e

import (
	"fmt"
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestGCSparesWhatATagCanBeRolledBackTo(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	good := o.publish("build-1", smallImage+"1")
	o.run("tag build-1 latest")
	for n := 2; n <= 4; n++ { // these failed their tests, but for the last
		o.publish(fmt.Sprint("build-", n), smallImage+"2")
	}
	o.run("tag build-4 latest")
	o.run("gc --keep-last 1", "removed build-2", "removed build-3", "spared build-1: it had a tag lately")
	o.run("tag build-1 latest")
	expect(t, dial(t, o.run("attach latest --vm vm")), 0, good)
	o.publish("build-5", smallImage+"2")
	o.run("gc --keep-last 1", "spared build-4")
	o.run("gc --keep-last 1 --keep-tagged 0", "removed build-4")
}

func TestTheTrashHoldsAnImageOnlyAfterARestart(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	for i, name := range []string{"calm", "waits", "urgent"} {
		o.publish(name, fmt.Sprint(smallImage, i+1))
	}
	frees := func(flags, image string) bool {
		return strings.Contains(o.run("gc --json "+flags), `"images":["`+image+`"]`)
	}
	o.run("rm calm")
	if !frees("", "calm") {
		t.Error("gc held an image back, although nothing has restarted")
	}

	must.Pass(t, o.Hosts.Restart())
	o.up().run("attach urgent --vm vm") // so the origins have heard of the restart
	o.run("detach vm")
	held := func(image string) {
		o.run("rm " + image)
		o.until("the trash holds "+image, func() bool { return strings.Contains(o.run("gc"), image+" stays in the trash until ") })
		o.run("gc", "freed 0 B", "has restarted", "--grace 0")
	}
	held("waits")
	o.until("its grace has passed", func() bool { return frees("--grace 2s", "waits") })
	held("urgent")
	if frees("--grace 1h", "urgent") || !frees("--grace 0", "urgent") {
		t.Error("only --grace 0 must free the image at once")
	}
	o.fails("gc --grace=-1s", 2, "negative")
}
