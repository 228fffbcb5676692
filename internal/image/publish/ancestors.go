package publish

import (
	"context"
	"os"
	"slices"

	"swarmboot/internal/image/index"
)

// maxClonesTried bounds the files whose extents are compared with the input's.
const maxClonesTried = 8

// findDelta returns the smallest delta that can be proven, or nil if the whole disk must be read.
//
// It goes down the chain of backing files. Each qcow2 image equals the disk under it wherever its tables say so. A disk in
// the chain is an image if --base has put that in its place, or if a note has its version. It also equals a noted file
// wherever the two share their blocks.
func (in *input) findDelta(ctx context.Context, to Destination, known notes) (best *delta) {
	var above []index.Range // where the input may differ from the disk in hand
	consider := func(base *baseImage, changed []index.Range) {
		d := &delta{base, sortRanges(slices.Concat(above, changed), in.size)}
		if best == nil || d.changedBytes() < best.changedBytes() {
			best = d
		}
	}
	for d := in.disk; d != nil; {
		if base, named := d.(*baseImage); named && base.Cutting == cutting {
			consider(base, nil)
		}
		if own, file := diskVersion(d); own != "" {
			for _, n := range known {
				if n.Disk != own {
					continue
				} else if base := n.image(ctx, to); base != nil {
					consider(base, nil)
					return best
				}
			}
			known.findClones(ctx, to, d, file, consider)
		}
		overlay, isOverlay := d.(*qcow2Disk)
		if !isOverlay || overlay.backing == nil {
			break
		}
		own, err := overlay.ownRanges()
		if err != nil { // The whole reading reports it.
			return nil
		}
		above, d = slices.Concat(above, own, resized(overlay.size, overlay.backingSize)), overlay.backing
	}
	return best
}

// findClones visits the noted images whose files share blocks with a disk's topmost file.
func (all notes) findClones(ctx context.Context, to Destination, d disk, file *rawFile, visit func(*baseImage, []index.Range)) {
	if len(all) == 0 || !sharesBlocks(file.file) {
		return
	}
	tried := map[version]bool{}
	for _, n := range all {
		if tried[n.Disk] || len(tried) == maxClonesTried || n.File.mount() != file.version.mount() {
			continue
		}
		earlier := n.openFile()
		if earlier == nil {
			continue
		}
		if base := n.image(ctx, to); base != nil {
			tried[n.Disk] = true
			if changed, proven := n.compare(earlier, d, file); proven {
				visit(base, changed)
			}
		}
		earlier.Close()
	}
}

// compare returns where a disk, with its topmost file, may differ from the note's, whose topmost file is earlier.
func (n note) compare(earlier *os.File, d disk, file *rawFile) (changed []index.Range, proven bool) {
	size, err := sizeOf(earlier)
	if err != nil || file.start != 0 {
		return nil, false
	}
	changed, err = unsharedRanges(file.file, earlier)
	if err != nil {
		return nil, false
	}
	changed = append(changed, resized(file.size, size)...)
	raw := &rawFile{reader: earlier, name: n.Path, size: size, version: n.File}
	var noted disk = raw
	if image, isImage := d.(*qcow2Disk); isImage {
		other, err := readQcow2(raw)
		if err != nil {
			return nil, false
		}
		other.backing, noted = image.backing, other // The note's version shows whether it had the same disk under it.
		changed, err = image.differences(other, sortRanges(changed, index.MaxSize))
		if err != nil {
			return nil, false
		}
	}
	compared, _ := diskVersion(noted)
	return changed, compared == n.Disk && currentVersion(earlier) == n.File
}
