package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestAnOriginThatListsNoRemovedImagesIsNotSaidToLackThem(t *testing.T) {
	removed := []Listing{{Record: store.Record{Name: "rc"}, Held: true, Removed: true}}
	image := Survey(map[string]Inventory{"holds": {Run: "a", Removed: removed, Spared: []string{"rc"}}, "lacks": {Run: "b"}, "old": {}}, 3).Images[0]
	if got := fmt.Sprint(image.Origins, image.Unsure); got != "[holds] [old]" {
		t.Errorf("the holders, and those that may be, are %s", got)
	}
}

func TestAnOriginRewritesItsCatalogueWhileAnotherIsDead(t *testing.T) {
	disk := emptyDisk(1)
	r := must.Get(Open(Config{Run: "left", Peers: []string{"dead:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
		Call: func(context.Context, string, Exchange) (Exchange, error) { return Exchange{}, ErrSilent }}))
	must.Pass(t, r.commit(Facts{Names: map[string]Name{"rc": bound(store.Record{Name: "rc", Seq: 1})}}),
		vfs.ReplaceFile(disk.files, "/"+mainFile, []byte("rot"), 0o600))
	if err := r.CatchUp(always); !errors.Is(err, ErrSilent) {
		t.Errorf("the check gave %v", err)
	}
	_, err := Saved{disk.files, "/"}.LookUp("rc")
	must.Pass(t, err)
}
