package source

import (
	"iter"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/index"
)

// A Fingerprint lets a later run recognise a disk that lies in local files, without reading it. It is stored in the publisher's notes.
// It is empty if the kernel does not vouch for each of those files.
type Fingerprint struct {
	Disk version `json:"disk"`
	File version `json:"file"` // of the disk's topmost file
	Path string  `json:"path"` // where that file was
}

// FingerprintOf takes any disk, or nil.
func FingerprintOf(d disk) Fingerprint {
	own, file := diskVersion(d)
	if own == "" {
		return Fingerprint{}
	}
	path, _ := os.Readlink(descriptorPath(file.file)) // without it, no copy of the file is recognised
	return Fingerprint{own, file.version, path}
}

// Empty reports whether the fingerprint stands for no disk.
func (f Fingerprint) Empty() bool { return f.Disk == "" }

// SameDisk reports whether two fingerprints prove the same bytes.
func (f Fingerprint) SameDisk(other Fingerprint) bool { return !f.Empty() && f.Disk == other.Disk }

// An Ancestor is the input's disk, or one in its chain of backing files.
type Ancestor struct {
	Disk  disk
	Above []index.Range // where the input may differ from it, in any order
}

// Ancestors goes down the chain. Each qcow2 image equals the disk under it wherever its tables say so. An error ends the sequence.
func (in *Input) Ancestors() iter.Seq2[Ancestor, error] {
	return func(yield func(Ancestor, error) bool) {
		for a := (Ancestor{Disk: in.Disk}); a.Disk != nil && yield(a, nil); {
			overlay, isOverlay := a.Disk.(*qcow2Disk)
			if !isOverlay || overlay.backing == nil {
				return
			}
			own, err := overlay.ownRanges()
			if err != nil {
				yield(Ancestor{}, err)
				return
			}
			a = Ancestor{overlay.backing, slices.Concat(a.Above, own, Resized(overlay.size, overlay.backingSize))}
		}
	}
}

// MayBeClone reports whether the ancestor's topmost file may share its blocks with another.
func (a Ancestor) MayBeClone() bool {
	_, file := diskVersion(a.Disk)
	return file != nil && sharesBlocks(file.file)
}

// LiesBeside reports whether the fingerprint's file is still in its place, unchanged, and on the same mount as another's.
func (f Fingerprint) LiesBeside(other Fingerprint) bool {
	if f.File.mount() != other.File.mount() {
		return false
	}
	file := f.openFile()
	return file != nil && file.Close() == nil
}

// DiffersFrom returns where an ancestor that may be a clone does not share its blocks with an earlier disk.
func (a Ancestor) DiffersFrom(f Fingerprint) (changed []index.Range, proven bool) {
	earlier := f.openFile()
	if earlier == nil {
		return nil, false
	}
	defer earlier.Close()
	_, file := diskVersion(a.Disk)
	return f.compare(earlier, a.Disk, file)
}

// openFile returns the fingerprint's file, or nil unless it is in its place and unchanged.
func (f Fingerprint) openFile() *os.File {
	if info, err := os.Stat(f.Path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.OpenFile(f.Path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	} else if currentVersion(file) != f.File {
		file.Close()
		return nil
	}
	return file
}

// compare returns where a disk, with its topmost file, may differ from the fingerprint's, whose topmost file is earlier.
func (f Fingerprint) compare(earlier *os.File, d disk, file *rawFile) (changed []index.Range, proven bool) {
	size, err := sizeOf(earlier)
	if err != nil || file.start != 0 {
		return nil, false
	}
	changed, err = unsharedRanges(file.file, earlier)
	if err != nil {
		return nil, false
	}
	changed = append(changed, Resized(file.size, size)...)
	raw := &rawFile{reader: earlier, name: f.Path, size: size, version: f.File}
	var noted disk = raw
	if image, isImage := d.(*qcow2Disk); isImage {
		other, err := readQcow2(raw)
		if err != nil {
			return nil, false
		}
		other.backing, noted = image.backing, other // The fingerprint's version shows whether it had the same disk under it.
		changed, err = image.differences(other, SortRanges(changed, index.MaxSize))
		if err != nil {
			return nil, false
		}
	}
	compared, _ := diskVersion(noted)
	return changed, compared == f.Disk && currentVersion(earlier) == f.File
}
