package source

import (
	"slices"
	"strings"
)

// A kind is a sort of file that is not a raw disk. One that can be read has a format, a decoder or an archive type.
// Any other has advice.
type kind struct {
	what       string
	extensions []string
	matches    func(end []byte) bool
	footer     bool // matches looks at the file's tail, and not at its head

	format   Format
	decode   decoder
	measure  measurer // may be nil
	encoding string   // its name as a Content-Encoding
	archive  archiveType
	advice   string
}

const (
	convert        = "convert it with `qemu-img convert -O raw`"
	decompress     = "decompress it first, or into a pipe to `swarmboot publish -`"
	unpack         = "unpack the disk image from it first"
	restore        = "restore the disk from it first"
	decrypt        = "decrypt it first"
	fetchDescribed = "download the image that it describes"
	downloadAgain  = "check the download or the command that made it"
)

// magic matches any of some strings at an offset.
func magic(at int, magics ...string) func([]byte) bool {
	return func(end []byte) bool {
		return slices.ContainsFunc(magics, func(magic string) bool { return has(end, at, magic) })
	}
}

// never stands for the magic number of a kind that has none, and is known only by its name.
func never([]byte) bool { return false }

// zstdMagics are those of a frame of data, and of the 16 kinds of skippable frame that may come before it.
func zstdMagics() []string {
	magics := []string{"\x28\xb5\x2f\xfd"}
	for kind := range byte(16) {
		magics = append(magics, string([]byte{0x50 + kind, 0x2a, 0x4d, 0x18}))
	}
	return magics
}

func refused(what, extensions string, matches func([]byte) bool, advice string) *kind {
	return &kind{what: what, extensions: strings.Fields(extensions), matches: matches, advice: advice}
}

var fixedVHDExtensions = strings.Fields(".vhd .vpc .vhdfixed")

// kinds are tried in order. Those that show at the tail come last, since an archive may end with any file.
var kinds = []*kind{
	{what: "a qcow2 image", extensions: strings.Fields(".qcow2 .qcow .qcow2c"), matches: isQcow2, format: Qcow2},
	{what: "a VMDK image", extensions: []string{".vmdk"}, matches: magic(0, vmdkMagic), format: VMDK},
	{what: "a VMDK descriptor", extensions: []string{".vmdk"}, matches: isVMDKDescriptor, format: VMDK},
	{what: "a VHD image", extensions: strings.Fields(".vhd .avhd .vpc"), matches: magic(0, vhdMagic), format: VHD},
	{what: "a VHDX image", extensions: strings.Fields(".vhdx .avhdx"), matches: magic(0, "vhdxfile"), format: VHDX},
	{what: "a VDI image", extensions: []string{".vdi"}, matches: magic(64, "\x7f\x10\xda\xbe"), format: VDI},

	{what: "a gzip file", extensions: strings.Fields(".gz .gzip .tgz"), matches: magic(0, gzipMagic+"\x08"), decode: openGzip, encoding: "gzip"},
	{what: "an xz file", extensions: strings.Fields(".xz .txz"), matches: magic(0, xzMagic), decode: startXZ, measure: measureXZ, encoding: "xz"},
	{what: "an lz4 file", extensions: []string{".lz4"}, matches: isLZ4, decode: openLZ4},
	{what: "a zstd file", extensions: strings.Fields(".zst .zstd .tzst"), matches: magic(0, zstdMagics()...), decode: openZstd, measure: measureZstd, encoding: "zstd"},
	{what: "a bzip2 file", extensions: strings.Fields(".bz2 .bzip2 .tbz .tbz2"), matches: isBzip2, decode: openBzip2, encoding: "bzip2"},
	{what: "a tar archive", extensions: strings.Fields(".tar .ova .box"), matches: isTar, archive: tarArchive},
	{what: "a zip archive", extensions: strings.Fields(".zip .box"), matches: magic(0, "PK\x03\x04", "PK\x05\x06", "PK\x07\x08"), archive: zipArchive},

	refused("a VMDK image of ESXi", "", magic(0, "COWD", "\xbe\xba\xfe\xca\x00\x00\x00\x00"), convert),
	refused("an encrypted LUKS image, as qemu-img makes them", "", magic(0, "LUKS\xba\xbe\x00\x01"), convert),
	refused("a QED image", ".qed", magic(0, "QED\x00"), convert),
	refused("a Parallels image", ".hds", magic(0, "WithoutFreeSpace", "WithouFreSpacExt"), convert),
	refused("a Bochs image", "", magic(0, "Bochs Virtual HD Image"), convert),
	refused("a cloop image", ".cloop .uzip", magic(0, "#!/bin/sh\n#V2.0 Format", "#!/bin/sh\n#L3.0", "#!/bin/sh\n#Z4.0"), convert),
	refused("an Apple disk image", ".asif .sparseimage", magic(0, "shdw\x00\x00\x00", "sprs\x00\x00\x00", "encrcdsa"), "convert it to raw"),
	refused("an Android sparse image", ".simg", magic(0, "\x3a\xff\x26\xed"), "convert it with simg2img"),
	refused("a packed CD or disk image", ".cso .isz .chd .daa", magic(0, "CISO", "ZISO", "IsZ!", "MComprHD", "DAA\x00\x00\x00\x00\x00"), "convert it to raw"),
	refused("a forensic image", ".e01 .ex01 .aff", magic(0, "EVF\x09\r\n\xff\x00", "EVF2\r\n\x81", "AFF10\r\n"), "convert it to raw"),
	refused("a Windows flash update", ".ffu", magic(4, "SignedImage "), "apply it to a disk first"),
	refused("a Windows image of files (WIM)", ".wim .esd .swm", magic(0, "MSWIM\x00\x00\x00", "WLPWM\x00\x00\x00"), "apply it to a disk first"),
	refused("a Proxmox backup (VMA)", ".vma", magic(0, "VMA\x00"), "take the disk out with `vma extract`"),
	refused("a partition's backup", ".fsa .pcl", magic(0, "partclone-image", "\x00ntfsclone-image", "PaRtImAgE-VoLuMe", "FsA0"), restore),
	refused("a file system's dump or send stream", "", magic(0, "btrfs-stream\x00", "xFSdump0", "XFSM", "XMD2"), restore),
	refused("a file system's dump", "", magic(24, "\x6c\xea\x00\x00"), restore),
	refused("an Android update", "", magic(0, "CrAU\x00\x00\x00\x00"), unpack),
	refused("a ZFS send stream", "", magic(8, "\xac\xcb\xba\xf5\x02\x00\x00\x00"), restore),
	refused("an export of a Ceph image", "", magic(0, "rbd diff v", "rbd image v"), restore),
	refused("a VM's saved memory", "", magic(0, "QEVM\x00\x00\x00", "LibvirtQemudSave"), "publish the VM's disk"),
	refused("a backup of a VM", ".xva .vbk .vib .tib .tibx .gho .mrimg", never, restore),

	refused("an lz4 file in the legacy format, which does not mark its end", "", magic(0, "\x02\x21\x4c\x18"), decompress),
	refused("an lzma file", ".lzma", isLZMA, decompress),
	refused("an lzop file", ".lzo", magic(0, "\x89LZO\x00\r\n"), decompress),
	refused("an lzip file", ".lz", magic(0, "LZIP\x00", "LZIP\x01"), decompress),
	refused("an lrzip or rzip file", ".lrz .rz", magic(0, "LRZI\x00", "RZIP"), decompress),
	refused("a compress file", ".z", isCompress, decompress),
	refused("a Snappy or S2 file", ".sz .s2", magic(0, "\xff\x06\x00\x00sNaPpY", "\xff\x06\x00\x00S2sTwO"), decompress),
	refused("a bzip3 file", ".bz3", magic(0, "BZ3v1"), decompress),
	refused("a zchunk file", ".zck", magic(0, "\x00ZCK1"), decompress),
	refused("an LZFSE file", ".lzfse", magic(0, "bvx2", "bvxn", "pbzx"), decompress),
	refused("a zlib stream", ".zz .zlib", isZlib, decompress),
	refused("a Brotli file", ".br", never, decompress),

	refused("a 7z archive", ".7z", magic(0, "7z\xbc\xaf\x27\x1c"), unpack),
	refused("a RAR archive", ".rar", magic(0, "Rar!\x1a\x07"), unpack),
	refused("a cpio archive", ".cpio", magic(0, "070701", "070702", "070707"), unpack),
	refused("a cpio archive", "", isBinaryCpio, unpack),
	refused("an ar archive or Debian package", ".deb", magic(0, "!<arch>\n", "!<thin>\n"), unpack),
	refused("an RPM package", ".rpm", magic(0, "\xed\xab\xee\xdb"), unpack),
	refused("a cabinet archive", ".cab", magic(0, "MSCF\x00\x00\x00\x00"), unpack),
	refused("a xar archive", ".xar", magic(0, "xar!\x00"), unpack),
	refused("an ARJ archive", ".arj", isARJ, unpack),
	refused("a script with an archive in it", ".shar", isSelfExtractingScript, unpack),
	refused("a part of a split archive", ".z01 .z02 .r00 .r01", never, "join the parts, and "+unpack),
	refused("an LHA archive", ".lha .lzh", magic(2, "-lh0-", "-lh5-", "-lh6-", "-lh7-"), unpack),
	refused("a ZPAQ archive", ".zpaq", magic(0, "7kSt\xa0\x31\x83\xd3"), unpack),

	refused("an encrypted or signed file", ".age .gpg .pgp", magic(0, "age-encryption.org/", "Salted__", "-----BEGIN "), decrypt),
	refused("an encrypted OpenPGP file", "", isEncryptedOpenPGP, decrypt),
	refused("a file that is encoded as text", ".b64 .base64 .uue", isEncodedAsText, "decode it first"),
	refused("a Git LFS pointer", "", magic(0, "version https://git-lfs."), "fetch the image with `git lfs pull`"),
	refused("a torrent or a zsync file", ".torrent .zsync", magic(0, "d8:announce", "zsync: "), fetchDescribed),

	{what: "a fixed-size VHD image", extensions: fixedVHDExtensions, matches: magic(0, vhdMagic), footer: true, format: VHD},
	{what: "a DMG image", matches: magic(0, "koly\x00\x00\x00\x04"), footer: true, advice: "convert it with `qemu-img convert -f dmg -O raw`"},
	{what: "a self-extracting zip archive, or the end of a split one", matches: endsLikeZip, footer: true, advice: unpack},
}

// kindOfFormat returns nil for Raw, and for a format that is unknown.
func kindOfFormat(f Format) *kind {
	at := slices.IndexFunc(kinds, func(k *kind) bool { return f != "" && k.format == f })
	if at < 0 {
		return nil
	}
	return kinds[at]
}
