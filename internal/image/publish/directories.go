package publish

import "swarmboot/internal/image/piece"

// A rebuilt file system numbers and places its inodes anew, so the blocks that list them change while the files around them do not.
// Cutting keeps those blocks in pieces of their own. A wrong guess only makes a piece shorter. See journal/fewer-bytes.md.

// isDirectory reports whether a block looks like one of a directory, or of the inodes that XFS puts among its files.
func isDirectory(block []byte) bool {
	if len(block) < piece.BlockSize {
		return false
	}
	switch string(block[:4]) {
	case "XDB3", "XDD3", "XDF3", "INDX": // XFS's three kinds, and NTFS
		return true
	}
	const (
		ext4Tail = "\x00\x00\x00\x00\x0c\x00\x00\xde" // the empty entry that holds a block's checksum
		ext4Self = "\x0c\x00\x01\x02.\x00\x00\x00"    // the entry ".", after its inode's number
	)
	return string(block[piece.BlockSize-12:piece.BlockSize-4]) == ext4Tail || string(block[4:12]) == ext4Self ||
		string(block[:2]) == "IN" && block[4] == 3 // XFS's inodes
}
