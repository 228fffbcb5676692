package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheStrongerSourceChoosesBetweenAStoreAndTheFarm(t *testing.T) {
	for _, c := range []struct{ file, variable, want string }{
		{"to = ['farm:1']", "STORE=private", "private []"},
		{"to = ['farm:1']\n[publish]\nstore = 'private'", "", "private []"},
		{"store = 'own'\n[publish]\nto = ['farm:1']", "", " [farm:1]"},
		{"[publish]\nstore = 'private'", "TO=farm:1", " [farm:1]"},
		{"to = ['farm:1']\n[origin]\nstore = 'own'", "", " [farm:1]"},
		{"to = ['farm:1']\nstore = 'private'", "", "an error"},
	} {
		t.Run("", func(t *testing.T) {
			t.Setenv("SWARMBOOT_CONFIG", configFile(t, c.file))
			if name, value, ok := strings.Cut(c.variable, "="); ok {
				t.Setenv("SWARMBOOT_"+name, value)
			}
			line, _, err := parse(strings.Fields("publish image --name rc"))
			got := "an error"
			if err == nil {
				got = fmt.Sprint(line.Image.Publish.Store, " ", line.Image.Publish.To)
			}
			if got != c.want {
				t.Errorf("%+v gave %q (%v)", c, got, err)
			}
		})
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	for file, flags := range map[string]string{"": "--keep-last 010", "keep-last = '010'": "", "keep-last = 1_0": ""} {
		t.Setenv("SWARMBOOT_CONFIG", configFile(t, file))
		line, _, err := parse(strings.Fields("gc " + flags))
		if err != nil {
			t.Fatal(err)
		}
		if got := *line.Image.GC.KeepLast; got != 10 {
			t.Errorf("%s%s keeps %d", file, flags, got)
		}
	}
	if _, _, err := parse(strings.Fields("gc --keep-last 0x10")); err == nil {
		t.Error("0x10 was accepted")
	}
}

func TestTheLabTakesNoListOfOriginsForItsCount(t *testing.T) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, "origins = ['a:1', 'b:1']"))
	t.Setenv("SWARMBOOT_ORIGINS", "a:1,b:1")
	for _, command := range []string{"lab storm", "lab simulate"} {
		if _, _, err := parse(strings.Fields(command)); err != nil {
			t.Error(command, err)
		}
	}
}
