package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// See docs/formats/log.md.
const (
	logFile   = "log.json"
	stateFile = "state.json"
	// The files' version is the machine's format, if it has one. So a member can go back to an earlier release until all have left it.
	firstVersion = 1
)

// versions are those that can be read.
var versions = []int{firstVersion, 2, 3}

// stateRecord is the log's base. It is written first, so a crash can leave its serial one ahead of the log's.
type stateRecord struct {
	Serial uint64 `json:"serial"`
	member.State
	Backup  member.Backup `json:"backup,omitzero"` // like Emptied, it counts only while the serial is ahead
	Emptied bool          `json:"emptied,omitempty"`
}

// logRecord is the rest of the log. One with serial 0 is written before the first state, so that a missing file is always a loss.
type logRecord struct {
	Serial uint64 `json:"serial"`
	baseName
	Term    uint64         `json:"term"`
	Commit  uint64         `json:"commit"`
	Entries []member.Entry `json:"entries"`
	Format  int            `json:"format,omitempty"`
	Backup  member.Backup  `json:"backup,omitzero"`
	Emptied bool           `json:"emptied,omitempty"`
	provenance
}

// baseName identifies the state that a log's entries follow.
type baseName struct {
	Era   member.Era   `json:"era"`
	After member.Point `json:"after"`
}

// files keeps a log in a folder. It is not safe for concurrent use.
type files struct {
	fs  vfs.FS
	dir string
	// folder is nil where copies go unchecked, as in a backup or a log that is set aside.
	folder *folder

	copied time.Time   // when the log that was read had been written, if its file is a copy
	serial uint64      // of log.json, or beyond both files' if they are damaged
	base   baseName    // zero unless both files are known to have it
	anew   atomic.Bool // the next write must write both files; anyone may set it
}

// read returns the saved log, fs.ErrNotExist if there is none, or statefile.ErrDamaged.
func (f *files) read() (member.Log, error) {
	// The log is read first, so that a save by another process looks like a crash between the two files.
	tail, birth, logErr := statefile.ReadBorn[logRecord](f.fs, filepath.Join(f.dir, logFile), versions...)
	state, stateErr := statefile.Read[stateRecord](f.fs, filepath.Join(f.dir, stateFile), versions...)
	for _, err := range []error{logErr, stateErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statefile.ErrDamaged) && !vfs.Rotten(err) {
			return member.Log{}, err
		}
	}
	if errors.Is(stateErr, fs.ErrNotExist) && tail.Serial == 0 && (logErr == nil || errors.Is(logErr, fs.ErrNotExist)) {
		return member.Log{}, stateErr
	}
	err := cmp.Or(logErr, stateErr)
	if err == nil && state.Serial != tail.Serial && state.Serial != tail.Serial+1 {
		err = fmt.Errorf("%s and %s are of different ages", logFile, stateFile)
	}
	if err != nil {
		f.serial = max(state.Serial, tail.Serial) + 1
		return member.Log{}, fmt.Errorf("the log in %s is %w (%s)", f.dir, statefile.ErrDamaged, err.Error())
	}
	f.serial = tail.Serial
	if state.Serial == tail.Serial && tail.baseName == (baseName{state.Era, state.Point}) {
		f.base = tail.baseName
	}
	log := member.Log{Base: member.State{Era: tail.Era, Point: tail.After}, Entries: tail.Entries, Term: tail.Term, Commit: tail.Commit}
	if !log.Rebase(state.State) {
		log = member.Log{Base: state.State, Term: max(tail.Term, state.Term), Commit: state.Index}
	}
	log.Format, log.Backup, log.Emptied = tail.Format, tail.Backup, tail.Emptied
	if state.Serial != tail.Serial {
		log.Backup, log.Emptied = cmp.Or(state.Backup, tail.Backup), state.Emptied || tail.Emptied
	}
	if f.folder != nil && !f.folder.holds(tail.provenance, birth) {
		f.copied = time.Unix(tail.Written, 0).UTC()
	}
	return log, nil
}

// remove durably deletes the log.
func (f *files) remove() error {
	f.serial, f.base = 0, baseName{}
	for _, err := range []error{f.fs.Remove(filepath.Join(f.dir, stateFile)), f.fs.Remove(filepath.Join(f.dir, logFile)), f.fs.SyncDir(f.dir)} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// write saves a log. After a crash or a failure, the files have the old log or the new one, or the new base with what follows it in the old log.
func (f *files) write(log *member.Log) error {
	logPath, base, serial := filepath.Join(f.dir, logFile), baseName{log.Base.Era, log.Base.Point}, f.serial
	version := max(firstVersion, log.Format)
	if anew := f.anew.Swap(false); anew || base != f.base {
		f.base, serial = baseName{}, serial+1
		if err := f.prepare(); err != nil {
			return err
		}
		if err := statefile.Write(f.fs, filepath.Join(f.dir, stateFile), version, stateRecord{serial, log.Base, log.Backup, log.Emptied}); err != nil {
			return err
		}
	}
	record := logRecord{
		Serial: serial, baseName: base, Term: log.Term, Commit: log.Commit, Entries: log.Entries,
		Format: log.Format, Backup: log.Backup, Emptied: log.Emptied,
	}
	if err := statefile.WriteBorn(f.fs, logPath, version, func(birth vfs.Birth) any {
		if f.folder != nil {
			record.provenance = provenance{f.folder.id, birth, time.Now().Unix()}
		}
		return record
	}); err != nil {
		return err
	}
	f.serial, f.base = serial, base
	return nil
}

// prepare makes the folder ready for its first state.
func (f *files) prepare() error {
	if f.serial > 0 {
		return nil
	}
	if err := f.fs.MkdirAll(f.dir, 0o755); err != nil {
		return err
	}
	if err := f.fs.SyncDir(filepath.Dir(f.dir)); err != nil {
		return err
	}
	return statefile.Write(f.fs, filepath.Join(f.dir, logFile), firstVersion, logRecord{})
}

// Load restores a machine to the committed state that is saved in a folder, for a program beside a store. It returns the seats,
// and the commands that are not known to be committed. Its error is fs.ErrNotExist if there is no log.
func Load(disk vfs.FS, dir string, machine Machine) (seats []Seat, pending [][]byte, err error) {
	log, err := readBeside(disk, dir)
	if err != nil {
		return nil, nil, err
	}
	return log.Replay(machine)
}

func readBeside(disk vfs.FS, dir string) (member.Log, error) {
	return (&files{fs: disk, dir: dir}).readBeside()
}

// readBeside is read for another process than the folder's member.
func (f *files) readBeside() (member.Log, error) {
	log, err := f.read()
	if errors.Is(err, statefile.ErrDamaged) { // A running member may have saved twice between the two reads.
		return f.read()
	}
	return log, err
}
