package cli

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"swarmboot/internal/node/nodeapi"
)

const getentNotFound = 2 // its exit code

// lookupOwner reads USER, USER:GROUP or :GROUP, each a name or a number, as chown does.
func lookupOwner(ctx context.Context, text string) (*nodeapi.Owner, error) {
	if text == "" {
		return nil, nil
	}
	user, group, _ := strings.Cut(text, ":")
	uid, userErr := lookupID(ctx, "passwd", user)
	gid, groupErr := lookupID(ctx, "group", group)
	return &nodeapi.Owner{UID: uid, GID: gid}, errors.Join(userErr, groupErr)
}

// checkOwner refuses what is left of "$USER:$GROUP" when the group's variable is not set.
func checkOwner(text string) error {
	if strings.HasSuffix(text, ":") {
		return errors.New("the group is empty: give one, or leave out the colon")
	}
	return nil
}

// lookupID asks getent, because a static binary cannot load the modules that reach LDAP and other directories.
func lookupID(ctx context.Context, database, name string) (int, error) {
	if name == "" {
		return -1, nil
	}
	if number, err := strconv.ParseUint(name, 10, 32); err == nil {
		return int(number), nil
	}
	entry, err := exec.CommandContext(ctx, "getent", "--", database, name).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == getentNotFound {
		return 0, fmt.Errorf("%q is not in this host's %s database", name, database)
	} else if err != nil {
		return 0, fmt.Errorf("cannot look up %q, so give its number: %w", name, err)
	}
	if fields := strings.Split(string(entry), ":"); len(fields) > 2 {
		return strconv.Atoi(fields[2])
	}
	return 0, fmt.Errorf("getent describes %q as %q", name, entry)
}

// barrier returns a folder above a socket that its mode does not open to the owner, or "".
// An ACL, another group or a bind mount may still get the owner through, so this is no reason to refuse.
func barrier(socket string, owner *nodeapi.Owner) string {
	if owner == nil || owner.UID == 0 {
		return ""
	}
	for folder := filepath.Dir(socket); folder != "/"; folder = filepath.Dir(folder) {
		var s syscall.Stat_t
		if syscall.Stat(folder, &s) == nil && s.Mode&0o001 == 0 && int(s.Uid) != owner.UID && (int(s.Gid) != owner.GID || s.Mode&0o010 == 0) {
			return folder
		}
	}
	return ""
}
