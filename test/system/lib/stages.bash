# shellcheck shell=bash
# For the scripts about a publish's stages.

# start NAME ARG... publishes in the background, with the log NAME.log.
start() { : >"$1.log"; "$SB" publish --name "$@" >"$1.out" 2>"$1.log" & PID[$1]=$!; }
bootable() { grep -q '^bootable' "$1.log"; }
stage() { "$SB" images --json 2>/dev/null | jq -r --arg n "$1" '.. | objects | select(.name? == $n and has("stage")) | .stage'; }
safe() { [ "$(stage "$1")" = safe ]; }
# at TAG prints the image that it leads to.
at() { "$SB" inspect "$1" --json 2>/dev/null | jq -r '.name // empty'; }
