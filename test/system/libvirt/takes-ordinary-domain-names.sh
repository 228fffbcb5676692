#!/usr/bin/env bash
# N1625: H13 (the hook gives a domain a clean disk): a domain whose name has a space, a "+" or an accent, or over 56 characters, cannot start.
# libvirt allows them all, and the manual gives no rule for a domain's name. The error is about a "<vm>" argument that nobody typed.
# Cause: libvirtHookCommand.Run (internal/cli/libvirt_hook.go) uses "libvirt-" and the name as the VM's name. CONTROL=1 uses a plain name.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
names=('Debian 12' runner-abcdefgh-project-12345678-concurrent-0-job-1234567890); [ "$CONTROL" = 1 ] && names=(web)
code=0
for i in "${!names[@]}"; do
  domain "${names[i]}" "/run/vms/$i.sock" 2>said && continue
  cause=$(grep -o 'swarmboot: .*' said) || exit 2
  [[ $cause = *domain* ]] || { echo "WRONG: the domain \"${names[i]}\" does not start: $cause"; code=1; } # A refusal must speak of the domain.
done
exit $code
