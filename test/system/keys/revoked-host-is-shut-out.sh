#!/usr/bin/env bash
# N1600: K13: "Once its key has expired or is revoked, [...] a host serves only what it has cached", and `revoke` names such a host as "shut out".
# A host whose key file was ever replaced without a restart is not shut out when its present label is revoked. It stays checked in,
# gets confirmed tags, and fetches images that are published later, for as long as its connections last.
# Cause: platform/keys/ring.go follow takes the new key but leaves the old key's connections open, and watch.go checks only the other side's key.
# CONTROL=1 starts the node with the second key.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
for label in first second; do "$SB" keygen --from k --role node --label $label --out $label.key >/dev/null || broken keygen; done
[ "$CONTROL" = 1 ] && cp second.key node.key || cp first.key node.key
node 1 --key node.key
"$SB" run latest -- qemu-img compare -f raw -F raw rc1.raw '{uri}' >job.log 2>&1 || broken "the first job"
mv second.key node.key
uses() { "$SB" hosts | grep -w second; }
await 15 uses || broken "the new key"
sleep 2
"$SB" revoke second >revoke.log 2>&1 || broken revoke
sleep 10 # the time that the farm has to shut it out
head -c 4M /dev/urandom >rc2.raw
"$SB" publish rc2.raw --format raw --name rc2 --tag latest >publish.log 2>&1 || broken publish
timeout -k 5 20 "$SB" run latest --confirmed -- qemu-img compare -f raw -F raw rc2.raw '{uri}' >job.log 2>&1 &&
  wrong "revoke said \"$(tail -n 1 revoke.log)\", and 10 s later that host looked up and read an image that was published afterwards"
right "the host is shut out"
