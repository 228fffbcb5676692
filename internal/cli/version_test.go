package cli

import (
	"os"
	"regexp"
	"testing"

	"swarmboot/test/must"
)

func TestTheVersionIsTheChangelogsNewestRelease(t *testing.T) {
	changelog := string(must.Get(os.ReadFile("../../CHANGELOG.md")))
	if newest := regexp.MustCompile(`(?m)^## (\d\S*)`).FindStringSubmatch(changelog)[1]; newest != version {
		t.Errorf("the program says %s, and the changelog %s", version, newest)
	}
}
