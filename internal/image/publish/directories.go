package publish

import "swarmboot/internal/image/piece"

// A rebuilt ext4 numbers its inodes anew, so its directories change while the files between them do not. Cutting keeps their blocks in
// pieces of their own. A wrong guess only makes a piece shorter. XFS and NTFS gained nothing from this; see journal/fewer-bytes.md.

const (
	ext4Tail = "\x00\x00\x00\x00\x0c\x00\x00\xde" // the empty entry that holds a block's checksum
	ext4Self = "\x0c\x00\x01\x02.\x00\x00\x00"    // the entry ".", after its inode's number
)

// isDirectory reports whether a block looks like one of an ext4 directory. Without checksums, only a directory's first block shows.
func isDirectory(block []byte) bool {
	return len(block) == piece.BlockSize && (string(block[piece.BlockSize-12:piece.BlockSize-4]) == ext4Tail || string(block[4:12]) == ext4Self)
}
