#!/usr/bin/env bash
# N623: O1, O7 (N245 and N444 again): one origin's file system dies while its process runs. The runbook's rollback
# stops at its first line: `tags latest` exits 1 and not 75, so `sh -e` never reaches the `tag`, which would work. `images` exits 1 too.
# Cause: Origin.list returns look's read error as a final one, although the other origin has answered.
# CONTROL=1 stops that origin instead.
. "${LIB:?}/preamble.bash"
truncate -s 600M img; mkdir fs1; mkfs.xfs -q img && mount -o loop img fs1 || broken mount; mkdir fs1/s; ln -s fs1/s sB
witnessed $A $B; origin A; origin B; pub build-1; pub build-2 --tag latest
if [ $CONTROL = 1 ]; then stop B; else own fs1; xfs_io -x -c shutdown fs1; fi; sleep 2
SB=$SB sh -e <<'END' && right "the rollback went through"
"$SB" tags latest || [ $? = 75 ]
"$SB" tag build-1 latest
END
"$SB" tags latest >/dev/null 2>&1; wrong "the rollback stopped, since tags exits $?"
