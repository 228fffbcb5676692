#!/usr/bin/env bash
# N1545: G11, C2: a host or export that names two origins takes no tag from one that has always been alone.
# A second origin is seeded from a backup of the first, and is started before anyone has set peers. The tag is then rolled back on the first.
# `export latest` names both, gets two different answers, and writes the rolled-back release with exit 0 and no warning.
# Cause: doubtLoneAnswers (origin/originapi/alone.go) takes any two AlwaysAlone answers for two addresses of one origin, without comparing their
# runs or even their images, and choose takes the first. CONTROL=1 gives the second origin its peers.
. "${LIB:?}/preamble.bash"
SIZE=1M
export SWARMBOOT_ORIGINS=$B; PEERS=none
origin B; pub good; pub bad --tag latest; sleep 1; stop B; snapshot sB sA; origin B # a copy by `backup` would confirm nothing
[ "$CONTROL" = 1 ] && PEERS=$A,$B; origin A; sleep 2
await 10 sb tag good latest || broken "tag: $(cat said)"
"$SB" export latest out.raw --origins $A,$B >said 2>&1 && cmp -s bad.raw out.raw && wrong "the tag was rolled back to good, and export says: $(cat said)"
right "the old tag is not taken"
