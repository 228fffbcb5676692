package cli

import (
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestWhatCanBeMeantIsTaken(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, "origins = ['a:1']\noverlay-limit = '1GiB'"))
	for line, taken := range map[string]bool{
		"attach rc --vm a --overlay-limit 0": true, "attach rc --vm a --overlay-limit 64KiB": true, "attach rc --vm a --overlay-limit 1048576": true,
		"attach rc --vm a --overlay-limit 20480": false, "attach rc --vm a --size 0": false, "attach rc --vm _": false,
		"node --background-rate 0": true, "node --background-rate 100/s": false, "node --background-rate 100mb/s": false, "node --memory 0": false,
		"node --background-rate 1B/s": true, "attach rc --vm a --overlay-limit 20B": false,
		"node --keep-awake --no-keep-awake": false, "node --origins a:1 --origins b:1": true, "node --origins none": false,
		"publish - --name rc --size 262144": true, "publish - --name rc --size 0": false, "origin --peers none": true,
		"node --background-rate 500000": true, "node --background-rate 1000": false, "attach rc --vm a --overlay-limit 1000000": true,
		"attach rc --vm a --socket-owner qemu:": false, "attach rc --vm a --socket-owner :kvm": true,
		"run rc --to a:1 -- true": false, "run rc --tag t -- true": false, "run rc --to a:1 --commit-on-failure x -- true": true,
		"gc --prefix a": false, "gc --keep-tagged 1": false, "gc --keep-last 0": false, "gc --keep-last 1 --prefix a": true,
		"publish - --name rc --store s --min-origins 2": false, "export rc a.raw --format qcow2": false, "export rc a.qcow2 --format raw": false,
		"attach rc --vm a --disk d=blank:20480": false, "attach rc --vm a --disk d=blank:20KiB": true,
		"tags _": false, "rm a _": false, "demo _": false, "run rc -- echo _ --json --json": true, "--json version --json": false,
	} {
		args := strings.Split(strings.ReplaceAll(line, "_", ""), " ")
		if _, _, err := parse(args); (err == nil) != taken {
			t.Errorf("%q gave %v", args, err)
		} else if !taken && Main(args) != exitUsage {
			t.Errorf("%q does not exit with %d", args, exitUsage)
		}
	}
	line, _, err := parse(strings.Fields("publish image --name rc --store other --origins none"))
	must.Pass(t, err)
	if got := line.Image.Publish.Origins; len(got) > 0 {
		t.Errorf("--origins none leaves %q", got)
	}
}
