package catalog

import "testing"

func TestAnOriginThatIsCutOffReleasesNoImage(t *testing.T) {
	saved := Summary{Farm: "x", Decided: 3}
	for doubt, want := range map[string]bool{"": true, "no majority": false} {
		all := Survey(map[string]Inventory{"a:1": {Summary: saved, Run: "a", Doubt: doubt}}, 2)
		if got := all.Releases(recordOf("removed").Digest, saved); got != want {
			t.Errorf("with the doubt %q, the image is released: %v", doubt, got)
		}
	}
}
