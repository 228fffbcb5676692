package publish

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"swarmboot/internal/platform/lazy"
)

// A VMDK image is a descriptor, which is text, and extents, which hold the data. The descriptor is a file of its own
// that names its extents, or else lies inside the only one.
const (
	vmdkMagic = "KDMV" // of a sparse extent
	noParent  = "ffffffff"
)

var (
	vmdkExtentLine = lazy.Regexp(`(?m)^\s*(?:RW|RDONLY|NOACCESS)\s.*`)
	vmdkExtent     = lazy.Regexp(`^\s*\w+\s+(\d{1,15})\s+(FLAT|VMFS|SPARSE)\s+"([^"]+)"(?:\s+(\d{1,15}))?\s*$`)
)

func isVMDKDescriptor(head []byte) bool {
	return has(head, 0, "# Disk DescriptorFile") || vmdkDescriptor(head).field("createType") != "" && vmdkExtentLine().Match(head)
}

type vmdkText string

// vmdkDescriptor returns the text at the start of some bytes.
func vmdkDescriptor(data []byte) vmdkText {
	text, _, _ := bytes.Cut(data, []byte{0})
	return vmdkText(text)
}

func (t vmdkText) field(name string) string {
	for line := range strings.Lines(string(t)) {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == name {
			return strings.Trim(value, " \t\r\n\"")
		}
	}
	return ""
}

// contentID returns a descriptor's own or its parent's, which QEMU compares to see that the parent has not been changed.
func (t vmdkText) contentID(name string) string {
	id, err := strconv.ParseUint(t.field(name), 16, 32)
	if err != nil {
		return noParent
	}
	return fmt.Sprintf("%08x", id)
}

// A vmdkPart is an extent that qemu-img has been passed.
type vmdkPart struct {
	sectors, offset int64
	sparse          bool
	path            string
}

// describeVMDK gives QEMU a descriptor that is written here, so that no name in the image's own reaches it.
func (c *conversion) describeVMDK(ctx context.Context, l *layer) (blockNode, error) {
	text, parts, err := c.openVMDKParts(ctx, l)
	if err != nil {
		return nil, err
	}
	image, err := c.writeDescriptor(l, text, parts)
	parentName := text.field("parentFileNameHint")
	if err != nil || parentName == "" && text.contentID("parentCID") == noParent {
		return image, err
	} else if parentName == "" {
		return nil, fmt.Errorf("%s holds only changes to a parent, which it does not name", l.name)
	}
	parent, err := c.in.follow(ctx, l, "backing file", parentName)
	if err != nil {
		return nil, err
	}
	if _, err := parent.choose(VMDK, false); err != nil {
		return nil, err
	}
	image["backing"], err = c.describeVMDK(ctx, parent)
	return image, err
}

func (c *conversion) openVMDKParts(ctx context.Context, l *layer) (vmdkText, []vmdkPart, error) {
	if has(l.head, 0, vmdkMagic) {
		text := vmdkDescriptor(l.head[min(len(l.head), sectorSize):])
		if text.field("createType") == "" {
			return "", nil, fmt.Errorf("%s is truncated, or is only one extent of a VMDK image; publish that image's descriptor with --follow-backing", l.name)
		}
		part, err := c.passSparseExtent(ctx, l)
		return text, []vmdkPart{part}, err
	}
	text := vmdkDescriptor(l.head)
	lines := vmdkExtentLine().FindAllString(string(text), -1)
	if len(lines) == 0 || len(text) == headBytes {
		return "", nil, fmt.Errorf("%s is a VMDK descriptor with no extents, or with too many; %s", l.name, convert)
	}
	parts := make([]vmdkPart, len(lines))
	for i, line := range lines {
		var err error
		parts[i], err = c.followExtent(ctx, l, line)
		if err != nil {
			return "", nil, err
		}
	}
	return text, parts, nil
}

func (c *conversion) followExtent(ctx context.Context, descriptor *layer, line string) (part vmdkPart, err error) {
	fields := vmdkExtent().FindStringSubmatch(line)
	if fields == nil {
		return part, fmt.Errorf("%s is a VMDK descriptor with the extent %.100q, and only flat and sparse ones can be read; %s", descriptor.name, strings.TrimSpace(line), convert)
	}
	extent, err := c.in.follow(ctx, descriptor, "VMDK extent", fields[3])
	if err != nil {
		return part, err
	}
	sectors, _ := strconv.ParseInt(fields[1], 10, 64) // The pattern allows only numbers that fit.
	if fields[2] == "SPARSE" {
		part, err = c.passSparseExtent(ctx, extent)
		if err == nil && part.sectors != sectors {
			err = fmt.Errorf("%s has %d sectors, and not the %d that %s states", extent.name, part.sectors, sectors, descriptor.name)
		}
		return part, err
	}
	part.sectors = sectors
	part.offset, _ = strconv.ParseInt(fields[4], 10, 64) // It is zero if it is left out.
	if end := (part.offset + part.sectors) * sectorSize; end > extent.file.size {
		return part, fmt.Errorf("%s is truncated: it ends before offset %d; %s", extent.name, end, downloadAgain)
	}
	part.path, err = c.passLayer(ctx, extent)
	return part, err
}

func (c *conversion) passSparseExtent(ctx context.Context, l *layer) (part vmdkPart, err error) {
	if has(l.head, 0, vmdkMagic) && len(l.head) >= sectorSize {
		part = vmdkPart{sectors: int64(binary.LittleEndian.Uint64(l.head[12:])), sparse: true}
	}
	// QEMU takes an extent of no sectors for a wrapper around a descriptor, and opens the files which that names.
	if part.sectors <= 0 {
		return part, fmt.Errorf("%s is not a sparse VMDK extent with data of its own", l.name)
	}
	part.path, err = c.passLayer(ctx, l)
	if err != nil {
		return part, err
	}
	alone, err := c.writeDescriptor(l, "", []vmdkPart{part})
	if err != nil {
		return part, err
	}
	return part, c.survey(ctx, l, alone)
}

func (c *conversion) writeDescriptor(l *layer, original vmdkText, parts []vmdkPart) (blockNode, error) {
	text := fmt.Appendf(nil, "# Disk DescriptorFile\nversion=1\nCID=%s\nparentCID=%s\ncreateType=\"twoGbMaxExtentSparse\"\n",
		original.contentID("CID"), original.contentID("parentCID"))
	for _, part := range parts {
		if part.sparse {
			text = fmt.Appendf(text, "RW %d SPARSE %q\n", part.sectors, part.path)
		} else {
			text = fmt.Appendf(text, "RW %d FLAT %q %d\n", part.sectors, part.path, part.offset)
		}
	}
	file, err := c.in.scratchFile()
	if err == nil {
		_, err = file.Write(text)
	}
	if err != nil {
		return nil, scratchError(l.name, err)
	}
	return blockNode{"driver": "vmdk", "file": fileNode(c.pass(file)), "backing": nil}, nil
}
