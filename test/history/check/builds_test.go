package check

import "testing"

func TestOnlyASoundBuildIsPublished(t *testing.T) {
	failed := []*Disk{{}, {Ops: []Op{{Kind: Write, Error: "no space"}}}}
	for name, c := range map[string]struct {
		Build
		wrong bool
	}{
		"sound":                   {Build: Build{Published: true}},
		"let down and kept":       {Build: Build{Disks: failed, Exit: 1, Kept: true}},
		"cancelled and kept":      {Build: Build{Cancelled: true, Exit: 75, Kept: true}},
		"let down and published":  {Build{Disks: failed, Published: true}, true},
		"cancelled and published": {Build{Cancelled: true, Published: true}, true},
		"passed with no image":    {Build{Disks: failed, Kept: true}, true},
		"lost":                    {Build{Disks: failed, Exit: 1}, true},
		"sound and refused":       {Build{Exit: 1, Kept: true}, true},
	} {
		if got := Check(&Record{Builds: []*Build{&c.Build}}).Violations; (len(got) > 0) != c.wrong {
			t.Errorf("%s: %v", name, got)
		}
	}
}
