package catalog

import (
	"fmt"
	"testing"

	"swarmboot/internal/image/store"
)

func TestAnOriginThatListsNoRemovedImagesIsNotSaidToLackThem(t *testing.T) {
	removed := []Listing{{Record: store.Record{Name: "rc"}, Held: true, Removed: true}}
	image := Survey(map[string]Inventory{"holds": {Run: "a", Removed: removed, Spared: []string{"rc"}}, "lacks": {Run: "b"}, "old": {}}, 3).Images[0]
	if got := fmt.Sprint(image.Origins, image.Unsure); got != "[holds] [old]" {
		t.Errorf("the holders, and those that may be, are %s", got)
	}
}
