#!/usr/bin/env bash
# N2623: A refusal says what to do instead. For a saved guest or an initrd, `publish` says to give --force-raw,
# and with that flag it refuses again, because the file is not whole sectors. It knew the length the first time.
. "${LIB:?}/preamble.bash"
printf '%s\n' 'migrate "exec:cat >state.part && mv state.part state.bin"' quit | qemu-system-x86_64 -S -m 16 -nodefaults -display none -monitor stdio >/dev/null 2>&1
wait_for test -s state.bin
truncate -s %512 state.bin
[ "$CONTROL" = 1 ] || truncate -s +1 state.bin
publish() { "$SB" publish state.bin --name state --store store --origins none "$@"; }
if ! publish >first 2>&1 && grep -q 'give --force-raw' first && ! publish --force-raw >second 2>&1; then
	wrong "publish says to give --force-raw, and then: $(cat second)"
fi
right "the advice works"
