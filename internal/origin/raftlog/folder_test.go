package raftlog_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// X103 and X62: a lone member runs on the folder store. The first command runs beside it, and the second once it has gone on and stopped.
func TestALogCountsAsABackupOnlyIfItIsACopy(t *testing.T) {
	for name, c := range map[string]struct {
		take, restore string
		copied        bool
	}{
		"a restart":                  {"", "", false},
		"a move":                     {"", "mv store moved; ln -s moved store", false},
		"a move of the contents":     {"", "mkdir new; mv store/* new; rmdir store; mv new store", false},
		"new modes and times":        {"", "chmod -R g+rwX store; touch store/*", false},
		"a backup by hard links":     {"cp -al store copy", "", false},
		"a copy":                     {"cp -a store copy", "rm -r store; mv copy store", true},
		"a copy of the latest":       {"", "cp -a store copy; rm -r store; mv copy store", true},
		"a copy by hard links":       {"cp -al store copy", "rm -r store; mv copy store", true},
		"hard links into the folder": {"cp -al store copy", "rm -r store/*; cp -al copy/. store", true},
		"files overwritten in place": {"cp -a store copy", "cp -a copy/. store", true},
		"only the log's files":       {"mkdir copy; cp store/*.json copy", "rm -r store; mv copy store", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := t.TempDir()
			dir := filepath.Join(top, "store")
			shell := func(line string) {
				cmd := exec.Command("sh", "-ec", line)
				cmd.Dir = top
				must.Get(cmd.Output())
			}
			shell("mkdir store")
			needBirths(t, dir)
			log := openLone(dir)
			saveLater(t, log, dir)
			shell(c.take)
			saveLater(t, log, dir)
			must.Pass(t, log.Close())
			shell(c.restore)
			for range 2 { // The mark outlasts the member's own saves.
				beside := must.Get(raftlog.RestoredIn(vfs.OS, dir, blank()))
				log = openLone(dir)
				if log.Restored().Taken.IsZero() == c.copied || !beside.Taken.Equal(log.Restored().Taken) || (log.WhileOriginal().Err() != nil) != c.copied {
					t.Errorf("the member takes it for a backup of %v, and a program beside it for one of %v", log.Restored(), beside)
				}
				must.Pass(t, log.Rewrite(t.Context()), log.Close())
			}
		})
	}
}

// A copy of a running store can catch its two files at different ages.
func TestACopyWithADamagedLogCountsAsABackup(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	needBirths(t, dir)
	log := openLone(dir)
	saveLater(t, log, dir)
	must.Pass(t, log.Close(), os.WriteFile(filepath.Join(dir, "log.json"), []byte("rot"), 0o600))
	must.Pass(t, os.CopyFS(copied, os.DirFS(dir)))
	for folder, isCopy := range map[string]bool{dir: false, copied: true} {
		log = openLone(folder)
		if log.Restored().Taken.IsZero() == isCopy {
			t.Errorf("a copy: %v, and a backup of %v", isCopy, log.Restored())
		}
		must.Pass(t, log.Close())
	}
}

func blank() raftlog.Machine { return &words{} }

func openLone(dir string) *raftlog.Log {
	return must.Get(raftlog.Open(raftlog.Config{FS: vfs.OS, Dir: dir, Machine: blank(), NewMachine: blank, Found: foundWords}))
}

func needBirths(t *testing.T, dir string) {
	if must.Get(vfs.OS.Birth(dir)) == 0 {
		t.Skip("the file system keeps no times of birth")
	}
}

// saveLater saves the log until its file has a later birth, since births are as coarse as the kernel's tick.
func saveLater(t *testing.T, log *raftlog.Log, dir string) {
	save := func() vfs.Birth {
		must.Pass(t, log.Rewrite(t.Context()))
		return must.Get(vfs.OS.Birth(filepath.Join(dir, "log.json")))
	}
	for first := save(); save() == first; {
		runtime.Gosched()
	}
}
