#!/usr/bin/env bash
# N1509: Q3: with --confirmed, a command fails "unless the origins can confirm that the name has not been removed" (help attach; hosts: "any image").
# If the VM already has a disk, --confirmed is ignored. A repeated `attach --confirmed` exits 0, with no warning, for an image that `rm` has
# withdrawn. With no origin, `NAME@DIGEST --confirmed` and `--resume --confirmed` exit 0, while they log "--confirmed refuses such a name".
# Cause: node/disks/images.go compareImage returns early for a resume, a pinned name and a removed name, without looking at a.Confirmed.
# CONTROL=1 asks for VMs that have no disk.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
node 1
head -c 4M /dev/urandom >bad.raw
"$SB" publish bad.raw --format raw --name bad >/dev/null 2>&1 || broken publish
DIGEST=$("$SB" publish rc1.raw --format raw --name rc1 2>/dev/null) || broken publish
[ "$CONTROL" = 1 ] && NEW=new RESUME= || NEW='' RESUME=--resume
bad=
"$SB" attach bad --vm a --confirmed >a.log 2>&1 || broken attach
"$SB" rm bad >rm.log 2>&1 || broken rm
"$SB" attach bad --vm a$NEW --confirmed >a.log 2>&1 && bad="$bad; a repeated attach of a removed image"
stop A
"$SB" attach "rc1@$DIGEST" --vm b >b.log 2>&1 || broken "attach with no origin"
"$SB" attach "rc1@$DIGEST" --vm b$NEW --confirmed >b.log 2>&1 && bad="$bad; a repeated attach of NAME@DIGEST that no origin ever confirmed"
"$SB" run latest --stale-ok --vm c --keep-on-failure -- false >c.log 2>&1
"$SB" run latest --vm c$NEW $RESUME --confirmed -- true >c.log 2>&1 && bad="$bad; run --resume of a tag that no origin ever confirmed"
[ -z "$bad" ] || wrong "--confirmed exited 0 for:${bad#;}"
right "--confirmed refused all three"
