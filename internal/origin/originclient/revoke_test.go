package originclient

import (
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

func TestWhichRevocationsAreRefused(t *testing.T) {
	v := must.Get(must.Get(keys.Generate()).Revoke("k"))
	full := originapi.KeyUse{Seen: []string{"k"}, Farms: []string{v.FarmID()}}
	for i := range keys.MaxRevocations {
		full.Revocations = append(full.Revocations, keys.Revocation{Farm: v.Farm, Name: fmt.Sprint(i)})
	}
	for name, c := range map[string]struct {
		use             originapi.KeyUse
		refusal, forced string
	}{
		"a key that one member has seen": {originapi.KeyUse{Seen: []string{"k"}}, "<nil>", "<nil>"},
		"the only host's":                {originapi.KeyUse{Hosts: 1, Users: []string{"a"}}, "<nil>", "<nil>"},
		"that of half of the hosts":      {originapi.KeyUse{Hosts: 4, Users: []string{"a", "b"}}, "<nil>", "<nil>"},
		"that of most hosts":             {originapi.KeyUse{Hosts: 3, Users: []string{"a", "b"}}, "2 of 3 hosts", "<nil>"},
		"one member's":                   {originapi.KeyUse{Key: "k", Seen: []string{"k"}}, "(second)", "<nil>"},
		"a silent member's":              {originapi.KeyUse{MemberKeys: []string{"k"}, Seen: []string{"k"}}, "(silent)", "<nil>"},
		"an unknown one":                 {originapi.KeyUse{}, "spelling", "<nil>"},
		"a repeat":                       {originapi.KeyUse{Key: "k", Revocations: []keys.Revocation{v}}, "<nil>", "<nil>"},
		"one too many":                   {full, "new key", "new key"},
	} {
		for force, want := range map[bool]string{false: c.refusal, true: c.forced} {
			if err := (keySurvey{"first": {}, "second": c.use}).permit(v, []string{"first", "second", "silent"}, force); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s, with force %v: got %v, want %s", name, force, err, want)
			}
		}
	}
}
