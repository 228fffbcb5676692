#!/usr/bin/env bash
# X91: Known bug X91: an origin on an empty disk answers commands, but cannot reach any address in its peers yet. A tag then cannot move,
# although the other origin and the witness are a majority. See journal/bugs/X91-rejoining-origin-holds-up-changes.md.
# CONTROL=1 leaves that origin down.
. "${LIB:?}/preamble.bash"
# The firewall knows the members by their groups.
for group in 1 2; do printf '#!/bin/sh\nexec setpriv --regid %s --clear-groups "%s" "$@"\n' $group "$SB" >as$group; chmod +x as$group; done
SB=$W/as1 witnessed $A $B; BIN=$W/as1 origin A; origin B; pub rc1; stop B; rm -r sB
nft "table ip cut { chain out { type filter hook output priority 0; meta skgid 1 tcp dport $((PORT + 1)) reject; meta skgid 2 tcp dport $PORT-$((PORT + 1)) reject; }; }" || broken nft
await 30 "$SB" tag rc1 before || broken "a tag with one origin down"
[ "$CONTROL" = 1 ] || BIN=$W/as2 origin B
exits 0 tag rc1 latest
right "the tag moves"
