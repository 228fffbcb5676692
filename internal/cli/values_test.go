package cli

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
