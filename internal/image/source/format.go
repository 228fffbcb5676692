package source

import (
	"fmt"
	"slices"
)

// Format is how a file holds its disk. The zero value means that nobody has said.
type Format string

// The formats.
const (
	Raw   Format = "raw"
	Qcow2 Format = "qcow2"
	VMDK  Format = "vmdk"
	VHD   Format = "vhd"
	VHDX  Format = "vhdx"
	VDI   Format = "vdi"
)

// UnmarshalText accepts the name of a format.
func (f *Format) UnmarshalText(text []byte) error {
	*f = Format(text)
	if *f != Raw && kindOfFormat(*f) == nil {
		return fmt.Errorf("%.20q is not raw, qcow2, vmdk, vhd, vhdx or vdi", text)
	}
	return nil
}

// choose decides how a layer is read. It returns nil for a raw disk, and else a kind that can be unpacked or opened.
//
// A guest can write any header on its raw disk, and a user can take any file for a raw one. So a header is obeyed only
// if nothing speaks against it, and is ignored only under --force-raw. Whenever the content, the name and the declared
// format disagree, the file is refused. journal/judging-sources.md has the reasoning.
func (l *layer) choose(declared Format, forceRaw bool) (*kind, error) {
	k, extension := identify(l.head, l.tail, l.knownSize()), extensionOf(l.fileName)
	declaresImage := declared != "" && declared != Raw
	if k == nil && declaresImage {
		return nil, fmt.Errorf("%s does not start with a %s header", l.name, printable(string(declared)))
	} else if k == nil {
		return nil, l.refuseMisnamed(declared, forceRaw)
	}
	named := l.namedAs(k) || l.encodedAs(k) || l.repacked == k
	wrapper := k.decode != nil || k.archive != ""
	switch {
	case k.format != "" && k.format == declared, wrapper && (named || declaresImage):
		return k, nil
	case forceRaw && (declared == Raw || declared == "" && !named):
		return nil, nil
	case k.format == "" && !wrapper:
		return nil, fmt.Errorf("%s is %s: %s. %s", l.name, k.what, k.advice, l.howToSettle(k))
	case declared != "":
		return nil, fmt.Errorf("%s is %s, and not %s as declared. %s", l.name, k.what, printable(string(declared)), l.howToSettle(k))
	case named:
		return k, nil
	case isTelling(extension) && (extension != ".img" || k.format != Qcow2): // Cloud images in qcow2 are often named .img.
		return nil, fmt.Errorf("%s is %s, but is named as a %s file. %s", l.name, k.what, extension, l.howToSettle(k))
	case l.file != nil && l.file.device, !wrapper && k.format != Qcow2: // The others are checked for filling their file.
		return nil, fmt.Errorf("%s looks like %s, but may be a raw disk. %s", l.name, k.what, l.howToSettle(k))
	}
	return k, nil
}

const ifRaw = "If it really is a raw disk whose guest wrote those bytes, give --force-raw"

// ifRawOfSize is ifRaw for bytes of a known kind, which --force-raw accepts only in whole sectors. The size is negative while it is unknown.
func ifRawOfSize(size int64) string {
	switch {
	case size < 0:
		return "If it really is a raw disk of whole sectors, whose guest wrote those bytes, give --force-raw"
	case size%sectorSize != 0:
		return "It is not whole sectors, as a guest's disk is, so --force-raw does not apply, but --part can add any file to a disk"
	}
	return ifRaw
}

// howToSettle tells the user how to publish a layer that looks like a kind of file, whichever it really is.
func (l *layer) howToSettle(k *kind) string {
	switch ifRaw := ifRawOfSize(l.knownSize()); {
	case l.depth > 0:
		return "Record its format in the image above it with `qemu-img rebase -u -F`"
	case k.format != "":
		return fmt.Sprintf("To publish the disk inside, give --format %s. %s", k.format, ifRaw)
	case k.decode != nil || k.archive != "":
		return fmt.Sprintf("To publish the disk inside, end the file's name in %s, or pipe it into `publish -` with no --format. %s", k.extensions[0], ifRaw)
	default:
		return ifRaw
	}
}

// refuseMisnamed catches a file that would pass for a raw disk, although something promises another kind of file.
// Some packers write no magic number, and a download may lack its start.
func (l *layer) refuseMisnamed(declared Format, forceRaw bool) error {
	extension := extensionOf(l.fileName)
	content, stated := statedSize(l.head)
	promise := l.promise
	if len(l.encodings) > 0 {
		promise = fmt.Sprintf("is sent with Content-Encoding %.20q", l.encodings[0])
	}
	switch {
	case isFlatExtent(l.fileName):
	case isSplitPart(l.fileName):
		promise = "is named as one part of a split file"
	case extension == ".iso" && stated == 0 && !has(l.head, 32769, "BEA01"), // UDF
		isTelling(extension) && !slices.Contains(rawExtensions, extension):
		promise = fmt.Sprintf("is named as a %s file", extension)
		if stated > 0 && declared != Raw && !forceRaw {
			return fmt.Errorf("%s %s, but is a raw disk with a plain %s; rename it, or give --format raw", l.name, promise, content)
		}
	}
	if promise == "" || stated > 0 || forceRaw {
		return nil
	}
	return fmt.Errorf("%s %s, but has no header, partition table or file system that is known here, so it may be packed, damaged or an unfinished download. "+
		"If it really is a raw disk, give --force-raw", l.name, promise)
}
