#!/usr/bin/env bash
# N1801, docs/hosts.md: `run --resume` never deletes a disk, and a default ttl spares a VM that is shut off.
# A job resumes such a VM's disk and writes nothing. It fails under --keep-on-failure, or its commit fails. The default ttl then deletes the disk.
# Cause: the job left the disk kept, and a default applies to every kept disk.
# CONTROL=1 leaves those flags out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; pub other; node 1 --ttl 1h
qemu-io -f raw -c 'write 0 4k' "$("$SB" attach rc1 --vm vm)" >io.log || broken "the guest"
resume() {
  [ "$CONTROL" != 1 ] || set -- -- false
  exits 1 run rc1 --vm vm --resume "$@"
  expires=$("$SB" vms --json | jq '.. | .expires? // empty')
  [ -z "$expires" ] || wrong "after a job with $*, the VM's disk expires at $expires"
  exits 0 attach rc1 --vm vm --resume
}
resume --keep-on-failure -- false
resume --commit other -- true
right "the VM's disk does not expire"
