package catalog

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func TestAnOlderLogInheritsLaterDisksAndForgottenMembers(t *testing.T) {
	using := func(version uint64, image byte) Host {
		return Host{Statement: Statement{Version: version, Uses: []piece.Name{{image}}}}
	}
	own, restored := newState(), newState()
	own.Hosts = map[string]Host{"ahead": using(2, 1), "behind": using(1, 9)}
	restored.Hosts = map[string]Host{"ahead": using(1, 9), "behind": using(2, 2), "new": using(1, 3)}
	own.Members = map[string]Member{"gone": {}, "later": {}, "silent": {}}
	restored.Members = map[string]Member{"silent": {}}

	f := New(time.Now)
	must.Pass(t, f.Restore(must.Get(Inherit(must.Get(json.Marshal(own)), must.Get(json.Marshal(restored)), func(addr string) bool { return addr != "later" }))))
	if uses := f.Uses(); !slices.Equal(uses, []piece.Name{{1}, {2}, {3}}) {
		t.Errorf("the disks stand on %v", uses)
	}
	if members := sortedKeys(f.Summary().Members); !slices.Equal(members, []string{"later", "silent"}) {
		t.Errorf("the members are %v", members)
	}
}
