package source

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// CheckBuildable refuses a source that a builder could not write, or that could not be read once the builder has ended.
func (c *Options) CheckBuildable() error {
	if isURL(c.Path) || !c.Repeatable() {
		return fmt.Errorf("a builder must write a file or a block device, and %s is neither", WithoutSecrets(c.Path))
	}
	return nil
}

// A State is how a file stands at one moment. It moves with nearly every write, so it can guide a reader, but it proves nothing.
// The zero State is that of a file that is missing.
type State struct {
	device, inode uint64
	size, blocks  int64
	changed       syscall.Timespec
}

// StateOf looks at whatever has a path now.
func StateOf(path string) State {
	info, err := os.Stat(path)
	if err != nil {
		return State{}
	}
	return stateOf(info)
}

func stateOf(info fs.FileInfo) State {
	stat := info.Sys().(*syscall.Stat_t)
	return State{device: stat.Dev, inode: stat.Ino, size: stat.Size, blocks: stat.Blocks, changed: stat.Ctim}
}

// GrewFrom reports whether the file is the same one as before, and is not known to have lost anything.
func (s State) GrewFrom(earlier State) bool {
	return s.device == earlier.device && s.inode == earlier.inode && s.size >= earlier.size && s.blocks >= earlier.blocks
}

// OpenUnfinished opens a file that is still being written, if it is a raw disk so far. It takes no lock, so no writer is hindered.
// Its bytes can never be proven.
func OpenUnfinished(c Options) (_ *Input, err error) {
	notRaw := fmt.Errorf("%s is not a raw disk in a file", c.Path)
	if extension := extensionOf(c.Path); c.Format != Raw && (c.Format != "" || isTelling(extension) && !slices.Contains(rawExtensions, extension)) {
		return nil, notRaw
	}
	file, err := os.OpenFile(c.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // A named pipe must not make it wait.
	if err != nil {
		return nil, err
	}
	in := &Input{Name: c.Path, files: []io.Closer{file}, stop: func() {}}
	in.require(func() error { return Changed(in.Name) })
	defer func() {
		if err != nil {
			in.Close()
		}
	}()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, notRaw
	}
	raw, err := in.measure(file)
	if err != nil {
		return nil, err
	}
	if head, err := readHead(raw, headBytes); err != nil || !c.ForceRaw && identify(head, nil, -1) != nil {
		return nil, notRaw
	}
	in.Disk, in.Size = raw, raw.size
	return in, nil
}

// RefuseWriters fails if a file is known to be open for writing.
func RefuseWriters(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	in := &Input{files: []io.Closer{file}, stop: func() {}}
	defer in.Close()
	info, err := file.Stat()
	if err == nil {
		_, err = in.watch(file, info, 0)
	}
	return err
}
