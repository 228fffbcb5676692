package shares

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// systemd hands a note of 0.7.0 to the node that an upgrade starts.
func TestANoteOfVersion1Opens(t *testing.T) {
	const stored = `{"version":1,"uid":1000,"users":[{"vm":"job","attached":"2027-01-10T12:00:00Z","mount":"m1","path":"/run/share",` +
		`"owner":{"uid":1001,"gid":1002},"mode":288}]}`
	var got note
	must.Pass(t, json.Unmarshal([]byte(stored), &got))
	want := note{Version: noteVersion, UID: 1000, Users: []nodeapi.ShareUse{{
		VM: "job", Attached: time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC), Mount: "m1", Path: "/run/share", Owner: nodeapi.Owner{UID: 1001, GID: 1002}, Mode: 0o440,
	}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
