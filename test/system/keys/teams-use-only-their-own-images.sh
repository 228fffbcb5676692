#!/usr/bin/env bash
# Two teams share a farm and a host. Each does its whole work under its prefix, also with bytes that the other has, and gets nothing of the other's.
. "${LIB:?}/preamble.bash"
MEMORY=256MiB
farm $A $B; origin A; origin B; pub b-1 --tag b-latest; pub base
chmod 755 "$W"; cp "$SB" swarmboot; SB=$W/swarmboot; chmod 755 "$SB"; chmod 644 sb.toml
for role in reader publisher contributor; do sb keygen --from k --role $role --prefix a- --out $role.key || broken keygen; done
node 1 --control-group 7000 --group-prefix 7001=a- --group-prefix 7001=base --group-prefix 7002=b-
digest=$("$SB" images --json | jq -r '.. | objects | select(.name? == "b-1") | .digest')
[ -n "$digest" ] || broken digest

refused() { sb "$@" && wrong "$* succeeded"; grep -q 'prefix\|start with' said || wrong "$* said: $(cat said)"; }
for key in reader publisher contributor; do
  export SWARMBOOT_KEY=$key.key
  for word in b-1 b-latest "b-1@$digest"; do refused export "$word" got.raw; done
  refused run --standalone b-1 -- true; refused farm; refused hosts; refused vms --all
  sb inspect b-1 && wrong "$key inspects b-1"
  exits 0 images; grep -q 'b-1\|base' said && wrong "$key lists $(cat said)"
done

export SWARMBOOT_KEY=publisher.key
head -c 4M /dev/urandom >a-1.raw; echo kernel >kernel
exits 0 publish a-1.raw --format raw --name a-1 --tag a-latest --warm
exits 0 publish base.raw --format raw --name a-parts --part kernel=kernel
refused tag a-mine b-1; refused rm b-1; refused untag b-latest; refused gc --keep-last 1; refused warm b-1 --farm
gives a-latest a-1 --key reader.key && gives a-parts base --key reader.key || wrong "the team cannot read its own: $(cat said)"
exits 0 inspect a-1; exits 0 tags; grep -q b-latest said && wrong "it lists $(cat said)"
exits 0 rm a-parts

# On the host, team a's jobs may also boot the common base, and commit what they make of it, changed or not.
export SWARMBOOT_KEY=k
exits 0 attach b-1 --vm theirs; uri=$(tail -n 1 said)
chown 7001 contributor.key; install -d -o 7001 job
as() { XDG_CACHE_HOME=$W/job setpriv --reuid "$1" --regid 7000 --groups "$1" "${@:2}" >said 2>&1; }
as 7001 "$SB" run base --commit a-same --key contributor.key -- true || wrong "an unchanged commit: $(cat said)"
# shellcheck disable=SC2016
as 7001 "$SB" run base --commit a-changed --key contributor.key -- sh -c 'qemu-io -f raw -c "write -P 5 0 4k" "$SWARMBOOT_URI"' || wrong "a commit: $(cat said)"
cp base.raw changed.raw; io changed.raw "write -P 5 0 4k"
gives a-same base --key reader.key && gives a-changed changed --key reader.key || wrong "the team cannot read its commits: $(cat said)"
for words in "attach b-1 --vm mine" "attach b-latest --vm mine" "attach a-1 --vm mine --disk more=b-1" "warm b-1"; do
  # shellcheck disable=SC2086
  as 7001 "$SB" $words && wrong "team a could $words"
  grep -q group-prefix said || wrong "$words said: $(cat said)"
done
as 7003 "$SB" attach a-1 --vm mine && wrong "a user of no team has attached a-1"
as 7001 qemu-img info "$uri" && wrong "team a has opened another's disk"
for command in vms status; do as 7001 "$SB" $command --json && ! grep -q b-1 said || wrong "$command said: $(cat said)"; done
as 7002 "$SB" attach b-latest --vm own || wrong "team b is refused: $(cat said)"
right "each team has only its own"
