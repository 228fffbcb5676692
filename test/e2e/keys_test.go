package e2e

import (
	"strings"
	"testing"
)

func TestAJobsKeyCommitsAndIsNamedInTheLog(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.run("keygen --from "+o.Key+" --role publisher --label release-ci --out ci.key", "publisher key release-ci")
	o.run("keygen --from "+o.Key+" --role contributor --prefix failed- --label jobs --out jobs.key", "(for failed-*)")
	o.fails("keygen --from "+o.Key+" --role contributor --out wide.key", 2, "needs a prefix")
	o.fails("keygen --from "+o.Key+" --role node --prefix failed- --out wide.key", 2, "take no prefix")
	o.fails("keygen --from "+o.Key+" --prefix failed- --out wide.key", 2, "need --role")
	o.image("rc.raw", smallImage+"1")
	o.run("publish rc.raw --name rc --tag latest --key ci.key")
	o.run("attach latest --vm vm")
	o.run("commit vm --name failed-1 --key jobs.key")
	o.fails("commit vm --name rc2 --key jobs.key", 2, "names start with failed-")
	for _, line := range []string{"commit vm --name failed-2 --tag latest", "tag failed-1 latest", "rm failed-1", "gc"} {
		o.fails(line+" --key jobs.key", 2, "the publisher role is needed")
	}
	o.run("images --key jobs.key", "failed-1")
	o.run("rm failed-1 --key ci.key")

	lines := strings.Split(o.Origins[0].Log()+o.Origins[1].Log(), "\n")
	for change, label := range map[string]string{"published image=rc": "release-ci", "tagged": "release-ci", "published image=failed-1": "jobs", "removed": "release-ci"} {
		var logged string
		for _, line := range lines {
			if strings.Contains(line, "msg="+change) {
				logged = line
			}
		}
		o.mentions(logged, "key="+label+" from=127.")
	}
}
