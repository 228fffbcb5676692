package cli

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestWrongValuesExitWithTheUsageCode(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, ""))
	for _, line := range []string{"keygen --out k", "keygen --from k --role publisher --out ci.key"} {
		if Main(strings.Fields(line)) != 0 {
			t.Fatal(line)
		}
	}
	// A daemon whose values are all accepted stops at its monitor port, which may yet come free.
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	good := "origins = ['127.0.0.1:1']\nlisten = '127.0.0.1:0'\nkey = 'k'\ndata = 'd'\nstore = 's'\nmonitor = '" + taken.Addr().String() + "'\n"
	run := func(command, setting string) int {
		return Main([]string{command, "--config", configFile(t, good+"["+command+"]\n"+setting)})
	}
	many := "['a:1'"
	for i := range 16 {
		many += ", 'a:" + strings.Repeat("0", i) + "2'"
	}
	both := []string{
		"listen = 7401", "listen = ':74010'", "listen = 'http://a:1'", "monitor = 'of'", "monitor = false",
		"key = 'absent'", "key = '.'", "key = '" + os.DevNull + "'", "key = 'ci.key'",
	}
	for command, settings := range map[string][]string{
		"node": append(both, "origins = ['a']", "origins = ['a:0']", "origins = ['a:74000']", "origins = []", "origins = "+many+"]",
			"advertise = '0.0.0.0'", "advertise = 'a,b'", "rack = '"+strings.Repeat("r", 129)+"'", "pprof = 6060",
			"data = 'k'", "data = '"+filepath.Join("d", strings.Repeat("d", 100))+"'", "cache-size = 1", "read-patience = '0s'"),
		"origin": append(both, "peers = ['a']", "peers = "+many+"]", "store = 'k'", "store = ''"),
		"gc":     {"keep-last = 0", "origins = []", "key = 'absent'"},
		"vms":    {"image = 'rc1@0123456789ab'"},
		"keygen": {"out = 'x'\nrole = 'node'", "out = 'x'\nfrom = 'k'\nrole = 'admin'"},
	} {
		for _, setting := range settings {
			if code := run(command, setting); code != exitUsage {
				t.Errorf("%s with %.60q exited with %d", command, setting, code)
			}
		}
	}
	for _, daemon := range []string{"node", "origin"} {
		if code := run(daemon, ""); code != exitFailed {
			t.Errorf("%s with a port that is taken exited with %d", daemon, code)
		}
	}
}

// N2607: `--store s3://bucket/store` succeeded, into a local folder called `s3:`. N2840: so did `backup --out me@nas:backups`.
func TestAnAddressIsNeverTakenForAPath(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, ""))
	lines := []string{
		"publish disk.raw --name rc --store %s", "commit vm --name rc --store %s", "origin --store %s", "witness --store %s", "verify --store %s",
		"node --origins a:1 --data %s", "node --origins a:1 --cpu-profile %s", "status --data %s", "keygen --out %s", "export rc %s",
		"backup --out %s", "backup --out copy --store %s", "backup --out copy --reuse %s", "attach rc --vm vm --file %s", "attach rc --vm vm --socket %s",
		"run rc --standalone --cache-dir %s -- true", "run rc --commit new --store %s -- true", "lab image gen:1MiB --out %s", "lab storm --out %s",
	}
	for _, line := range lines {
		parseWith := func(path string) error {
			_, _, err := parse(strings.Fields(strings.Replace(line, "%s", path, 1)))
			return err
		}
		for _, address := range []string{"s3://bucket/store", "https://me:secret@example.com/x", "file:///srv/x", "me@nas:/srv/x", "origin1:7400", "[::1]:7400",
			"me@nas:backups", "me@nas:backups/today", "nas:"} {
			if err := parseWith(address); line == "backup --out %s" && strings.HasPrefix(address, "s3:") {
				must.Pass(t, err)
			} else if err == nil || !strings.Contains(err.Error(), "not an address") || strings.Contains(err.Error(), "secret") {
				t.Errorf("%q with %s gives %v", line, address, err)
			}
		}
		for _, path := range []string{"store", "./s3://bucket", "/srv/s3:/x", "copy-2027-01-10T05:12:30+00:00", "copy@05:12", "ubuntu:latest.raw"} {
			if err := parseWith(path); err != nil {
				t.Errorf("%q with %s gives %v", line, path, err)
			}
		}
	}
	fromFile := Main([]string{"keygen", "--config", configFile(t, "[keygen]\nout = 's3://bucket/key'")})
	t.Setenv("SWARMBOOT_STORE", "s3://bucket/store")
	if fromVariable := Main([]string{"verify"}); fromFile != exitUsage || fromVariable != exitUsage {
		t.Errorf("an address in the config file exits %d, and one in a variable %d", fromFile, fromVariable)
	}
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("the commands made %v", left)
	}
}
