package nodeapi

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// aclEntry is the kernel's posix_acl_xattr_entry. The attribute has a version, and then the entries in the order of their tags.
type aclEntry struct {
	Tag, Permissions uint16
	ID               uint32
}

const (
	aclVersion                                     uint32 = 2
	aclOwner, aclUser, aclGroup, aclMask, aclOther        = 0x01, 0x02, 0x04, 0x10, 0x20
	aclReadWrite                                          = 0o6
)

// letIn opens a socket to one user beside its owner, and to its group if asked. That needs a file system with ACLs.
func letIn(path string, uid int, withGroup bool) error {
	group := aclEntry{Tag: aclGroup}
	if withGroup {
		group.Permissions = aclReadWrite
	}
	list, err := binary.Append(binary.LittleEndian.AppendUint32(nil, aclVersion), binary.LittleEndian, []aclEntry{
		{aclOwner, aclReadWrite, 0}, {aclUser, aclReadWrite, uint32(uid)}, group, {aclMask, aclReadWrite, 0}, {aclOther, 0, 0},
	})
	if err != nil {
		return err
	}
	return os.NewSyscallError("setxattr", unix.Lsetxattr(path, "system.posix_acl_access", list, 0))
}
