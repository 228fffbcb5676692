#!/usr/bin/env bash
# X191: `forget` asked each origin in turn, and each went by the members that it could reach itself. With --force, two origins that were
# cut from each other each became a farm. Without it, one origin expelled a member that the other could reach. CONTROL=1 cuts nothing.
. "${LIB:?}/preamble.bash"
for group in 1 2; do printf '#!/bin/sh\nexec setpriv --regid %s --clear-groups "%s" "$@"\n' $group "$SB" >as$group; chmod +x as$group; done
cut() { [ "$CONTROL" = 1 ] || nft "table ip cut { chain out { type filter hook output priority 0; meta skgid $1 ip daddr ${2%:*} tcp dport ${2#*:} reject with tcp reset; }; }" || broken nft; }
witnessed $A $B; BIN=$W/as1 origin A; BIN=$W/as2 origin B; pub good; pub bad --tag latest
cut 1 "$V"; "$SB" forget "$V" >said 2>&1 && wrong "a witness that runs was forgotten"
stop V; cut 1 $B; cut 2 $A
"$SB" forget "$V" --force >said 2>&1 || { grep -q split said && right "$(tail -n 1 said)"; broken "forget: $(cat said)"; }
await 20 "$SB" tag good latest --origins $B || broken tag
"$SB" export latest out.raw --origins $A >said 2>&1 && cmp -s bad.raw out.raw && wrong "the tag was rolled back to good, and export wrote bad"
right "the farm is still one"
