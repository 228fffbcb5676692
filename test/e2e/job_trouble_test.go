package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// figures has the fields as the manual names them.
type figures struct {
	ExitCode int `json:"exit_code"`
	Trouble  []struct{ Kind string }
	Kept     struct{ URI string }
	Disk     struct {
		Trouble  []struct{ Kind string }
		Activity struct {
			Reads        int
			FailedWrites int `json:"failed_writes"`
		}
	}
}

func TestAJobHearsOfItsDisksTrouble(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.publish("rc", "gen:16MiB")
	decode := func(output string) (f figures) {
		t.Helper()
		output = strings.TrimSpace(output)
		must.Pass(t, json.Unmarshal([]byte(output[strings.LastIndex(output, "\n")+1:]), &f))
		return f
	}
	overfill := func(uri string) {
		client := dial(t, uri)
		defer client.Close()
		expect(t, client, 0, data[:mib])
		if client.WriteAt(data[:2*mib], 0) == nil {
			t.Error("a write passed the limit")
		}
	}
	if sound := o.run("run rc --json -- printf unfinished", `"trouble":[]`); len(decode(sound).Trouble) > 0 {
		t.Errorf("a sound job gave %s", sound)
	}

	log := must.Get(os.Create(o.path("job.log")))
	defer log.Close()
	logged := func(kind string) int { return strings.Count(string(must.Get(os.ReadFile(log.Name()))), "kind="+kind) }
	j := o.startJobLoggingTo(log, "--json --keep-on-failure --overlay-limit 1MiB")
	overfill(j.uri)
	o.until("run tells of the failed write", func() bool { return logged("failed_writes") > 0 })
	overfill(j.uri)
	must.Pass(t, o.Hosts.Pause())
	o.until("run tells of the stall", func() bool { return logged("stall") > 0 })
	must.Pass(t, o.Hosts.Resume())
	_, err := fmt.Fprintln(j.input, 3)
	rest, readErr := io.ReadAll(j.output)
	must.Pass(t, errors.Join(err, readErr))
	j.endsWith(3)
	got := decode(string(rest))
	if a := got.Disk.Activity; got.ExitCode != 3 || fmt.Sprint(got.Trouble) != "[{failed_writes} {stall}]" || a.FailedWrites != 2 || a.Reads == 0 || got.Kept.URI == "" {
		t.Errorf("the job ended with %+v", got)
	}
	if lines := logged(""); lines != 2 {
		t.Errorf("run logged %d lines of trouble", lines)
	}

	overfill(o.run("attach rc --vm plain --overlay-limit 1MiB"))
	if got := decode(o.run("detach plain --json")).Disk; fmt.Sprint(got.Trouble) != "[{failed_writes}]" || got.Activity.Reads == 0 {
		t.Errorf("detach gave %+v", got)
	}
}
