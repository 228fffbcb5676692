package sharefs

import (
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/platform/process"
)

// File is one of a share's files.
type File struct {
	Name         string
	Offset, Size int64 // in the Source
}

// Folder is what a share shows. All servers of one mount must be given the same files.
type Folder struct {
	Files    []File
	UID, GID int
	Mode     uint32 // of the files. Without a bit for writing, not even root can open one for that.
}

// forever is how long the kernel may trust a name or its attributes.
const forever = 100 * 365 * 24 * time.Hour

// folder answers every request but a read. A file's node ID follows from its place in Files, so a successor needs no table of them.
type folder struct {
	fuse.RawFileSystem
	Folder
	arguments func(thread uint32) []string
}

const firstFile = fuse.FUSE_ROOT_ID + 1

func (f *folder) file(node uint64) (File, bool) {
	if i := node - firstFile; i < uint64(len(f.Files)) {
		return f.Files[i], true
	}
	return File{}, false
}

func (f *folder) attributes(node uint64) fuse.Attr {
	readers := f.Mode & 0o444
	a := fuse.Attr{Ino: node, Blksize: 4096, Nlink: 2, Mode: syscall.S_IFDIR | readers | readers>>2, Owner: fuse.Owner{Uid: uint32(f.UID), Gid: uint32(f.GID)}}
	if file, found := f.file(node); found {
		a.Nlink, a.Mode, a.Size, a.Blocks = 1, syscall.S_IFREG|f.Mode, uint64(file.Size), uint64(file.Size+511)/512
	}
	return a
}

func (f *folder) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	i := slices.IndexFunc(f.Files, func(file File) bool { return file.Name == name })
	if i < 0 {
		return fuse.ENOENT
	}
	out.NodeId = firstFile + uint64(i)
	out.Attr = f.attributes(out.NodeId)
	out.SetEntryTimeout(forever)
	out.SetAttrTimeout(forever)
	return fuse.OK
}

func (f *folder) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = f.attributes(in.NodeId)
	out.SetTimeout(forever)
	return fuse.OK
}

func (f *folder) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.OK }

func (f *folder) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	for i := in.Offset; i < uint64(len(f.Files)); i++ {
		if !out.AddDirEntry(fuse.DirEntry{Name: f.Files[i].Name, Ino: firstFile + i, Mode: syscall.S_IFREG}) {
			break
		}
	}
	return fuse.OK
}

func (f *folder) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: 4096, Frsize: 4096, NameLen: 255}
	return fuse.OK
}

// Open lets a file be opened for reading and writing, since QEMU before 8.2 has no other way to open a guest's memory.
func (f *folder) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	file, _ := f.file(in.NodeId)
	out.OpenFlags = fuse.FOPEN_NOFLUSH | fuse.FOPEN_KEEP_CACHE
	switch access := in.Flags & syscall.O_ACCMODE; {
	case access == syscall.O_RDONLY:
	case access != syscall.O_RDWR || f.Mode&0o222 == 0:
		return fuse.EROFS
	case !mapsPrivately(f.arguments(in.Pid), file.Name):
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO // A private mapping of it empties the cache once, which only costs time.
	}
	return fuse.OK
}

// GetXAttr makes a write fail before it has changed a page. For a cached handle, the kernel stores the bytes first and asks afterwards.
// But before that it must remove any capabilities that the file has, and this is refused. So the files claim to have some, if only their
// size is asked for. Whoever asks for the value finds none.
func (f *folder) GetXAttr(_ <-chan struct{}, _ *fuse.InHeader, name string, value []byte) (uint32, fuse.Status) {
	if name == "security.capability" && len(value) == 0 {
		return 1, fuse.OK
	}
	return 0, fuse.ENODATA
}

// mapsPrivately reports whether a command line is QEMU's, has files of this name only as memory, and shares no file as memory.
// A container may have the file under another path, and a link may give it any name.
func mapsPrivately(arguments []string, name string) (private bool) {
	const backend = "memory-backend-file"
	for _, argument := range arguments {
		options := strings.Split(argument, ",")
		isMemory := options[0] == backend || slices.Contains(options, "qom-type="+backend)
		isNamed := slices.ContainsFunc(options, func(option string) bool { return strings.Contains(option, "/") && path.Base(option) == name })
		isShared := slices.ContainsFunc(options, func(option string) bool {
			key, value, _ := strings.Cut(option, "=")
			return key == "share" && !slices.Contains([]string{"off", "no", "false", "n"}, value)
		})
		isJSON := strings.Contains(argument, `"`+backend+`"`) // which may be shared too
		if isNamed && !isMemory || isMemory && isShared || isJSON {
			return false
		}
		private = private || isNamed
	}
	return private
}

// argumentsOf gives none for a thread that is out of sight.
func (s *Server) argumentsOf(thread uint32) []string {
	return process.ID{PID: s.visible(thread)}.Arguments()
}
