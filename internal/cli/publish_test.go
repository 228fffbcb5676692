package cli

import (
	"strings"
	"testing"
)

func TestAMisplacedLinkKeepsItsSecrets(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, ""))
	_, _, err := parse(strings.Fields("publish image https://me:secret@builds/rc1?signature=secret --name rc --store s"))
	if err == nil || !strings.HasSuffix(err.Error(), " https://builds/rc1") {
		t.Errorf("got %v", err)
	}
}
