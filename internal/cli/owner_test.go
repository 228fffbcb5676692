package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/node/nodeapi"
)

func TestSocketOwners(t *testing.T) {
	for text, want := range map[string]nodeapi.Owner{"root": {UID: 0, GID: -1}, "12:root": {UID: 12, GID: 0}, ":34": {UID: -1, GID: 34}} {
		if got, err := lookupOwner(t.Context(), text); err != nil || *got != want {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"no such user", "--help", "root:no such group"} {
		if _, err := lookupOwner(t.Context(), text); err == nil || !strings.Contains(err.Error(), "is not in this host's") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAnOwnerMayComeFromADirectoryService(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	const getent = `#!/bin/sh
case "$2 $3" in
'passwd ci@corp') echo 'ci@corp:*:70001:513::/home/ci:/bin/sh' ;;
'group domain users') echo 'domain users:*:513:ci@corp' ;;
*) exit 2 ;;
esac`
	if err := os.WriteFile(filepath.Join(dir, "getent"), []byte(getent), 0o700); err != nil {
		t.Fatal(err)
	}
	if got, err := lookupOwner(t.Context(), "ci@corp:domain users"); err != nil || *got != (nodeapi.Owner{UID: 70001, GID: 513}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAFolderThatBarsTheOwnerIsNamed(t *testing.T) {
	dir := t.TempDir()
	if err := os.Chmod(dir, 0o750); err != nil {
		t.Fatal(err)
	}
	stranger := os.Getuid() + 1
	for owner, barred := range map[nodeapi.Owner]bool{
		{UID: stranger, GID: -1}: true, {UID: os.Getuid(), GID: -1}: false, {UID: stranger, GID: os.Getgid()}: false,
	} {
		if folder := barrier(filepath.Join(dir, "socket"), &owner); (folder == dir) != barred {
			t.Errorf("%+v is barred by %q", owner, folder)
		}
	}
}
