package source

import (
	"bytes"
	"context"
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
	// Any line that quotes a name is an extent's, unless it is a comment or a setting. To pass a damaged one over would shorten the disk.
	vmdkExtentLine = lazy.Regexp(`(?m)^(?:\s*(?:RW|RDONLY|NOACCESS)\s|[^#="\n]*".+").*`)
	vmdkExtent     = lazy.Regexp(`^\s*(?:RW|RDONLY)\s+(\d{1,15})\s+(FLAT|VMFS|SPARSE)\s+"([^"]+)"(?:\s+(\d{1,15}))?\s*$`)
	vmdkEncryption = lazy.Regexp(`(?im)^\s*(?:(?:encryption[\w.]*|keyID)\s*=[ "]*[^\s"]|ddb\.iofilters\s*=.*crypt)`)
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
		if key, value, _ := strings.Cut(line, "="); strings.EqualFold(strings.TrimSpace(key), name) {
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

// parentUUID is how VirtualBox names a parent. It is empty if there is none.
func (t vmdkText) parentUUID() string {
	if id := t.field("ddb.uuid.parent"); strings.Trim(id, "0- {}") != "" {
		return id
	}
	return ""
}

// parent returns the name of the file to which the image holds changes, or "" if it holds a whole disk.
func (t vmdkText) parent(l *layer) (string, error) {
	name, id := t.field("parentFileNameHint"), t.field("parentCID")
	switch {
	case name != "":
	case t.parentUUID() != "":
		return "", fmt.Errorf("%s is a VirtualBox snapshot or linked clone, which holds only changes to a parent; merge them with `VBoxManage clonemedium`", l.name)
	case id != "" && !strings.EqualFold(id, noParent):
		return "", fmt.Errorf("%s holds only changes to a parent, which it does not name", l.name)
	}
	return name, nil
}

// sectors adds up the extents.
func (t vmdkText) sectors() (total float64) {
	for _, line := range vmdkExtentLine().FindAllString(string(t), -1) {
		var access string
		var sectors float64
		_, _ = fmt.Sscan(line, &access, &sectors) // An extent that states no length adds none.
		total += sectors
	}
	return total
}

func (t vmdkText) extentNames() (names []string) {
	for _, line := range vmdkExtentLine().FindAllString(string(t), -1) {
		if fields := vmdkExtent().FindStringSubmatch(line); fields != nil {
			names = append(names, fields[3])
		}
	}
	return names
}

// A vmdkPart is an extent that qemu-img has been passed.
type vmdkPart struct {
	sectors, offset int64
	sparse          bool
	path            string
	footerEnd       int64 // the file's length, if it has a footer
}

// describeVMDK gives QEMU a descriptor that is written here, so that no name in the image's own reaches it.
func (c *conversion) describeVMDK(ctx context.Context, l *layer) (blockNode, error) {
	text, err := readVMDKDescriptor(l)
	if err != nil {
		return nil, err
	} else if vmdkEncryption().MatchString(string(text)) {
		return nil, fmt.Errorf("%s is an encrypted VMDK image; %s", l.name, decrypt)
	}
	parentName, err := text.parent(l)
	if err != nil {
		return nil, err
	}
	parts, err := c.openVMDKParts(ctx, l, text)
	if err != nil {
		return nil, err
	}
	image, err := c.writeDescriptor(l, text, parts)
	if err != nil || parentName == "" {
		return image, err
	}
	parent, err := c.in.follow(ctx, l, "backing file", parentName)
	if err != nil {
		return nil, err
	}
	if _, err := parent.choose(VMDK, false); err != nil {
		return nil, err
	}
	parentText, err := readVMDKDescriptor(parent)
	if err != nil {
		return nil, err
	} else if want := text.parentUUID(); want != "" && !strings.EqualFold(want, parentText.field("ddb.uuid.image")) {
		return nil, fmt.Errorf("%s holds changes to another disk than %s", l.name, parent.name)
	}
	image["backing"], err = c.describeVMDK(ctx, parent)
	return image, err
}

func readVMDKDescriptor(l *layer) (vmdkText, error) {
	if !has(l.head, 0, vmdkMagic) {
		return vmdkDescriptor(l.head), nil
	}
	extent, err := readSparseExtent(l)
	if err != nil {
		return "", err
	}
	text, err := extent.descriptor()
	if err == nil && !vmdkEncryption().MatchString(string(text)) && (text.field("createType") == "" || text.sectors() > float64(extent.Sectors)) {
		err = fmt.Errorf("%s is damaged, or is only one extent of a VMDK image; publish that image's descriptor with --follow-backing", l.name)
	}
	return text, err
}

func (c *conversion) openVMDKParts(ctx context.Context, l *layer, text vmdkText) ([]vmdkPart, error) {
	if has(l.head, 0, vmdkMagic) {
		part, err := c.passSparseExtent(ctx, l)
		return []vmdkPart{part}, err
	}
	lines := vmdkExtentLine().FindAllString(string(text), -1)
	if len(lines) == 0 || len(text) == headBytes {
		return nil, fmt.Errorf("%s is a VMDK descriptor with no extents, or with too many; %s", l.name, convert)
	} else if len(vmdkText(l.head[len(text):]).extentNames()) > 0 {
		return nil, fmt.Errorf("%s is a damaged VMDK descriptor, with extents after a zero byte; %s", l.name, downloadAgain)
	}
	parts := make([]vmdkPart, len(lines))
	for i, line := range lines {
		var err error
		parts[i], err = c.followExtent(ctx, l, line)
		if err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (c *conversion) followExtent(ctx context.Context, descriptor *layer, line string) (part vmdkPart, err error) {
	fields := vmdkExtent().FindStringSubmatch(line)
	if fields == nil {
		return part, fmt.Errorf("%s is a VMDK descriptor with the extent %.100q, and only flat and sparse ones can be read; unless that line is damaged, %s", descriptor.name, strings.TrimSpace(line), convert)
	}
	extent, err := c.in.openExtent(ctx, descriptor, fields[3])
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
	if err := extent.file.reaches((part.offset + part.sectors) * sectorSize); err != nil {
		return part, err
	}
	part.path, err = c.passLayer(ctx, extent)
	return part, err
}

func (c *conversion) passSparseExtent(ctx context.Context, l *layer) (part vmdkPart, err error) {
	extent, err := readSparseExtent(l)
	if err == nil {
		err = extent.check(ctx)
	}
	if err != nil {
		return part, err
	}
	part = vmdkPart{sectors: int64(extent.Sectors), sparse: true}
	if extent.hasFooter {
		part.footerEnd = l.file.size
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
		if part.footerEnd != 0 && len(parts) > 1 {
			return nil, fmt.Errorf("%s is a stream-optimized VMDK image of several extents, which cannot be read here; %s", l.name, exportRaw)
		}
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
	if err == nil && parts[0].footerEnd != 0 { // QEMU seeks an extent's footer by the length of the descriptor's file.
		err = file.Truncate(parts[0].footerEnd)
	}
	if err != nil {
		return nil, scratchError(l.name, err)
	}
	return blockNode{"driver": "vmdk", "file": fileNode(c.pass(file)), "backing": nil}, nil
}
