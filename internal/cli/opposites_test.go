package cli

import (
	"strings"
	"testing"
)

func TestTheStrongerSourceChoosesBetweenOpposites(t *testing.T) {
	for _, c := range []struct{ file, variable, flags, want string }{
		{"", "FRESH=true", "--resume", "resume"},
		{"", "FRESH=false", "--resume", "resume"},
		{"", "RESUME=true", "--fresh=false", "resume"},
		{"[attach]\nfresh = true", "", "--resume", "resume"},
		{"[attach]\nresume = true", "FRESH=true", "", "fresh"},
		{"resume = true\n[attach]\nfresh = true", "", "", "fresh"},
		{"resume = true\n[attach]\nfresh = 0", "", "", "resume"},
		{"resume = true\n[attach]\nfresh = 'No'", "", "", "resume"},
		{"resume = true\n[attach]\nfresh = 'yes'", "", "", "fresh"},
		{"resume = false\nfresh = true", "", "", "fresh"},
		{"resume = true\nfresh = true", "", "--fresh", "fresh"},
		{"resume = true\nfresh = true", "", "", "an error"},
		{"", "", "--resume --fresh", "an error"},
	} {
		t.Run("", func(t *testing.T) {
			t.Setenv("SWARMBOOT_CONFIG", configFile(t, c.file))
			if name, value, ok := strings.Cut(c.variable, "="); ok {
				t.Setenv("SWARMBOOT_"+name, value)
			}
			line, _, err := parse(strings.Fields("attach rc --vm vm " + c.flags))
			got := "an error"
			if a := line.Host.Attach; err == nil {
				got = map[[2]bool]string{{true, false}: "resume", {false, true}: "fresh"}[[2]bool{a.Resume, a.Fresh}]
			}
			if got != c.want {
				t.Errorf("%+v gave %q (%v)", c, got, err)
			}
		})
	}
}
