#!/usr/bin/env bash
# N1746: Promises U1 and O1: the manual's `backup` makes a store with the images and tags that this origin knew at one moment.
# The operator copies the store to a larger disk, and edits the packaged config file's `[origin] store`. From then on the manual's
# backup, which has no --store, copies the abandoned folder, says "checked" and exits 0. No later release is in any backup.
# Cause: backupCommand.Store (internal/cli/backup.go) has its own default and ignores that setting, which packaging/swarmboot.toml puts
# in the table [origin]. Nothing says that no origin runs on the folder. CONTROL=1 leaves the store where it is.
. "${LIB:?}/preamble.bash"
SIZE=2M

mount -t tmpfs none /var/lib || broken set-up
serve() { printf 'origins = %s\n[origin]\nstore = "%s"\n' "$(list $A)" "$1" >sb.toml
  "$SB" origin --listen $A 2>>A.log & PID[A]=$!; await 10 listens $A || broken origin; }
serve /var/lib/swarmboot/store; pub rc1 --tag latest
[ "$CONTROL" = 1 ] || { stop A; cp -a /var/lib/swarmboot/store larger; serve "$W/larger"; wait_for "$SB" forget --lost-history; }
pub rc2 --tag latest
"$SB" backup --out today &>said || right "the backup has failed: $(cat said)"
[ -e today/images/rc2.json ] || wrong "rc2 is not in the backup, which says: $(cat said)"
right "the backup has rc2"
