package origin

import (
	"encoding/json"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

func TestAnOriginChecksProvenanceWhateverProgramSentIt(t *testing.T) {
	for fields, sound := range map[string]bool{
		`"publisher":"somebody-else","labels":{ "a" : "b" }`: true,
		`"labels":{"a":"\u001b[2J"}`:                         false,
		`"labels":{"a":"` + strings.Repeat("x", 1025) + `"}`: false,
		`"source_checksum":"trust me"`:                       false,
	} {
		var asked catalog.Command
		must.Pass(t, json.Unmarshal([]byte(`{"id":"1","bind":{"record":{"name":"rc1",`+fields+`}}}`), &asked))
		command, err := permit(keys.Holder{Role: keys.Publisher, Label: "ci"}, asked)
		if record := command.Bind.Record; (err == nil) != sound || sound && (record.Publisher != "ci" || record.Labels.EncodedLen() != len(`{"a":"b"}`)) {
			t.Errorf("%.80s gave %+v, %v", fields, record, err)
		}
	}
}
