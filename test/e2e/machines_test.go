package e2e

import (
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/must"
)

// One side of each connection drops the other's farm, and the other side notices nothing wrong with its own key.
func TestConnectionsEndWhenTheirFarmIsDropped(t *testing.T) {
	t.Parallel()
	for _, rotated := range []string{"origin", "node"} {
		t.Run("by the "+rotated, func(t *testing.T) {
			t.Parallel()
			o := newOperator(t, 1)
			o.run("keygen --out new.key")
			o.run("keygen --from farm.key --out rotating.key")
			for _, m := range map[string]rig.Group{"origin": o.Origins, "node": o.Hosts}[rotated] {
				m.Flags = []string{"--key", o.path("rotating.key")}
			}
			o.up().publish("rc", "gen:16MiB")
			o.until("the host has links", func() bool { return len(runJSON[nodeapi.Status](o, "status").Origins) == 2 })
			o.run("warm rc")
			must.Pass(t, os.Rename(o.path("new.key"), o.path("rotating.key")))
			o.until("the links end", func() bool { return strings.Count(o.Hosts[0].Log(), "cannot use a link") == 2 })
			o.until("the control connections end", func() bool { _, err := o.try("warm unknown"); return strings.Contains(err.Error(), "wrong key") })
		})
	}
}

func TestFarmShowsTheHostThatARotationMissed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2)
	o.run("keygen --out new.key")
	o.run("keygen --from farm.key --out rotating.key")
	for _, m := range slices.Concat(o.Origins, o.Hosts[:1]) {
		m.Flags = []string{"--key", o.path("rotating.key")}
	}
	o.up().run("keygen --from farm.key --trust new.key --out next.key")
	must.Pass(t, os.Rename(o.path("next.key"), o.path("rotating.key")))
	o.until("farm lists the missed host alone", func() bool {
		troubled := runJSON[dashboard.Farm](o, "farm").Troubled()
		return len(troubled) == 1 && troubled[0].Addr == o.Hosts[1].Addr && troubled[0].State == dashboard.OtherKey
	})
	out, err := o.command(t.Context(), "farm").CombinedOutput()
	must.Pass(t, err)
	o.mentions(string(out), "keys: being rotated", "other-key", "this command's key is at another step")
}

func TestIdleConnectionsLeaveDescriptorsForGuests(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	for _, m := range o.All() {
		m.Flags = []string{"--monitor", "127.0.0.1:0"}
	}
	data := o.up().publish("rc", "gen:16MiB")
	const limit = 256
	for _, m := range o.All() {
		must.Pass(t, unix.Prlimit(m.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		for _, addr := range []string{m.Addr, regexp.MustCompile(`url=http://(\S+)`).FindStringSubmatch(m.Log())[1]} {
			for range limit + 1 {
				conn, err := net.Dial("tcp", addr)
				must.Pass(t, err)
				defer conn.Close()
			}
		}
	}
	o.run("images", "rc")
	expect(t, dial(t, o.run("attach rc --vm vm")), 0, data)
	for _, m := range o.All() {
		if strings.Contains(m.Log(), unix.EMFILE.Error()) {
			t.Errorf("%s ran out of descriptors", m.Name)
		}
	}
}

func TestDaemonsKeepTheirFoldersToThemselves(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.publish("rc", "gen:16MiB")
	expect(t, dial(t, o.run("attach rc --vm vm")), 0, data)
	o.fails("origin --listen 127.0.0.1:0 --store "+o.Origins[0].Data, 1, "another origin")
	must.Pass(t, o.All().Stop())
	for _, m := range o.All() {
		must.Pass(t, filepath.Walk(m.Data, func(path string, info fs.FileInfo, err error) error {
			switch {
			case err != nil:
			case info.IsDir() && info.Mode()&0o011 == 0:
				return fs.SkipDir
			case info.Mode().IsRegular() && info.Mode()&0o044 != 0:
				t.Errorf("other users can read %s", path)
			}
			return err
		}))
	}
}
