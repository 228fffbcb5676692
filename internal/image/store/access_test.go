package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/platform/vfs"
)

func TestOtherUsersAreShutOut(t *testing.T) {
	users := map[string]func(dir string) (func(), error){
		"origin": func(dir string) (func(), error) { return Claim(vfs.OS, dir) },
		"publisher": func(dir string) (func(), error) {
			s, err := Open(vfs.OS, dir)
			if err != nil {
				return nil, err
			}
			return s.lock(t.Context(), &s.content, shared)
		},
	}
	for user, use := range users {
		for _, c := range []struct {
			what      string
			mode      fs.FileMode // 0 if there is no folder yet
			holds     []string
			top, pack fs.FileMode
		}{
			{what: "a new store", top: 0o700},
			{what: "an empty disk", mode: 0o755, holds: []string{"lost+found"}, top: 0o700},
			{what: "0.1.0's store", mode: 0o755, holds: []string{"packs", "profiles", "peers.json"}, top: 0o700},
			{what: "a group's store", mode: 0o775, holds: []string{"packs"}, top: 0o770},
			{what: "a folder with other uses", mode: 0o755, holds: []string{"packs", "www"}, top: 0o755, pack: 0o700},
		} {
			dir := filepath.Join(t.TempDir(), "store")
			for _, name := range c.holds {
				if err := errors.Join(os.MkdirAll(filepath.Join(dir, name), 0o755), os.Chmod(dir, c.mode)); err != nil {
					t.Fatal(err)
				}
			}
			release, err := use(dir)
			if err != nil {
				t.Fatal(err)
			}
			release()
			for path, want := range map[string]fs.FileMode{dir: c.top, filepath.Join(dir, packsDir): c.pack} {
				if info, err := os.Stat(path); want != 0 && (err != nil || info.Mode().Perm() != want) {
					t.Errorf("%s, used by a %s: %v (%v), want mode %v", c.what, user, info, err, want)
				}
			}
		}
	}
}

func TestOneOriginAtATimeClaimsAStore(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		release, err := Claim(vfs.OS, dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Claim(vfs.OS, dir); err == nil || !strings.Contains(err.Error(), "another origin") {
			t.Errorf("a second claim gave %v", err)
		}
		release()
	}
}
