#!/usr/bin/env bash
# N1747: Promises I16 and U4: members of the group swarmboot can `publish --store`, and the manual's three steps restore a farm.
# After such a restore, that publish exits 1 with "permission denied", although the unit has set the store's own mode again.
# Cause: BackUp (internal/origin/offline/backup.go) makes its folder 0700, so what is in it gets no access for the group, and `cp -a` keeps that.
# CONTROL=1 restores a `cp -a` of the store.
. "${LIB:?}/preamble.bash"
SIZE=2M

cp "$SB" sb
name_origins $A; head -c 2M /dev/urandom | tee rc1.raw >rc2.raw; chmod -R a+rX .
printf '#!/bin/sh\nexec setpriv --reuid ${U:-1234} --regid ${U:-1234} --groups 1234 ./sb "$@"\n' >as; chmod +x as; BIN=./as
mkdir sA backups; chown 1234:1234 sA backups; chmod 770 sA; origin A
into_store() { U=1300 ./as publish "$1.raw" --format raw --name "$1" --store sA; }
await 10 into_store rc1 && await 10 ./as tag rc1 latest && ./as backup --store sA --out backups/1 &>last.log || broken "the first publish or the backup"
stop A; [ "$CONTROL" != 1 ] || { rm -r backups/1; cp -a sA backups/1; }
rm -r sA; cp -a backups/1 sA; chmod 770 sA # as StateDirectoryMode does
origin A; await 10 ./as forget --lost-history && await 10 ./as tag rc1 stable || broken "the restore"
into_store rc2 &>said || wrong "exit $?: $(tail -n 1 said)"
right "the group can publish into the restored store"
