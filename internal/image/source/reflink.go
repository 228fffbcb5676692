package source

import (
	"errors"
	"math"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/index"
)

// These are from linux/fiemap.h and linux/fs.h.
const (
	fsIocFiemap        = 0xc020660b
	fiemapFlagSync     = 0x1
	fiemapExtentLast   = 0x1
	fiemapExtentShared = 0x2000

	fsIocFsGetXattr = 0x801c581f
	fsXflagRealtime = 0x1
)

// A fileExtent is a struct fiemap_extent.
type fileExtent struct {
	logical, physical, length int64
	_                         [2]uint64
	flags                     uint32
	_                         [3]uint32
}

func (e fileExtent) end() int64 { return e.logical + e.length }

// isShared reports whether an extent is shared, and is plainly the blocks at its physical address. Any other flag, as for
// data that is compressed, inline or not yet written, means that the address does not tell the bytes.
func (e fileExtent) isShared() bool { return e.flags&^fiemapExtentLast == fiemapExtentShared }

// fileExtents returns a file's extents, in order. The gaps between them are holes.
func fileExtents(file *os.File, flags uint32) (all []fileExtent, _ error) {
	request := new(struct {
		start, length          int64
		flags, mapped, room, _ uint32
		extents                [1024]fileExtent
	})
	for start := int64(0); ; start = all[len(all)-1].end() {
		request.start, request.length, request.flags, request.room = start, math.MaxInt64-start, flags, uint32(len(request.extents))
		if err := ioctl(file, fsIocFiemap, unsafe.Pointer(request)); err != nil || request.mapped == 0 {
			return all, err
		}
		for _, e := range request.extents[:request.mapped] {
			if e.logical < start || e.length <= 0 {
				return nil, errExtentsMoved
			}
			all, start = append(all, e), e.end()
		}
	}
}

var errExtentsMoved = errors.New("the file's extents are being moved")

// sharesBlocks reports whether a file may be a reflink copy. Unlike unsharedRanges, it does not wait for the file to be written out.
func sharesBlocks(file *os.File) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil || !fileSystems[system.Type].clones {
		return false
	}
	extents, _ := fileExtents(file, 0) // A file without extents is read whole.
	return slices.ContainsFunc(extents, fileExtent.isShared)
}

// onMainDevice is false for a file on the realtime device of XFS, whose addresses are those of other blocks on the main one.
func onMainDevice(file *os.File) bool {
	var attributes [7]uint32 // a struct fsxattr, which starts with the flags
	return ioctl(file, fsIocFsGetXattr, unsafe.Pointer(&attributes)) == nil && attributes[0]&fsXflagRealtime == 0
}

// unsharedRanges returns where two files of one file system may differ, in order: everywhere but in the holes of both,
// and in the blocks that they share at the same offset. The caller must prove that neither was written meanwhile.
func unsharedRanges(file, other *os.File) (unshared []index.Range, _ error) {
	if !onMainDevice(file) || !onMainDevice(other) {
		return nil, errors.New("the files may be on different devices")
	}
	// A write that is only in the page cache leaves its blocks shared, hence the sync. Defragmenting moves blocks and no
	// stamp, and could give the second file an address that the first has just left, hence the third look.
	var maps [3][]fileExtent
	for i, f := range []*os.File{file, other, file} {
		var err error
		maps[i], err = fileExtents(f, fiemapFlagSync)
		if err != nil {
			return nil, err
		}
	}
	if !slices.Equal(maps[0], maps[2]) {
		return nil, errExtentsMoved
	}
	beyond := []fileExtent{{logical: math.MaxInt64}}
	ours, theirs, related := slices.Concat(maps[0], beyond), slices.Concat(maps[1], beyond), false
	for at := int64(0); len(ours) > 1 || len(theirs) > 1; {
		a, b := ours[0], theirs[0]
		from, to := max(at, min(a.logical, b.logical)), min(a.end(), b.end())
		if later := max(a.logical, b.logical); from < later { // One file has a hole here.
			to = min(to, later)
			unshared = appendRange(unshared, from, to)
		} else if a.isShared() && b.isShared() && a.physical-a.logical == b.physical-b.logical {
			related = true
		} else {
			unshared = appendRange(unshared, from, to)
		}
		if to == a.end() {
			ours = ours[1:]
		}
		if to == b.end() {
			theirs = theirs[1:]
		}
		at = to
	}
	if !related {
		return nil, errors.New("the files share no block")
	}
	return unshared, nil
}
