package check

import (
	"testing"
	"time"
)

func TestARestoreHasWhatCameBeforeItsBackupAndNothingLater(t *testing.T) {
	backup := Span{10, 20}
	for name, c := range map[string]struct {
		published    time.Duration
		found, wrong bool
	}{
		"before, and found":     {1, true, false},
		"before, and not found": {1, false, true},
		"during, and found":     {15, true, false},
		"during, and not found": {15, false, false},
		"after, and found":      {25, true, true},
		"after, and not found":  {25, false, false},
	} {
		publish := Command{Span: Span{c.published, c.published + 1}, Verb: "publish", Name: "a", Content: "a", Tag: "latest"}
		for _, attach := range []Command{{Name: "a"}, {Tag: "latest"}} {
			attach.Span, attach.Verb, attach.Got = Span{40, 41}, "attach", "a"
			if !c.found {
				attach.Exit, attach.Error, attach.Got = exitRefused, notFound, ""
			}
			r := Record{Commands: []Command{publish, {Span: backup, Verb: "backup"}, attach}, Restore: &Restore{backup, 30}}
			if got := Check(&r).Violations; (len(got) > 0) != c.wrong {
				t.Errorf("%s by %v: %v", name, attach, got)
			}
		}
	}
}

func TestASoundFarmOwesABackup(t *testing.T) {
	r := Record{Origins: []string{"origin"}, Commands: []Command{{Verb: "backup", Exit: exitRetry}}}
	if len(Check(&r).Violations) == 0 {
		t.Error("the failure passed")
	}
	r.Faults = []Fault{{Machines: r.Origins}}
	if got := Check(&r).Violations; len(got) > 0 {
		t.Errorf("with the origin down: %v", got)
	}
}
