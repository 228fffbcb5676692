#!/usr/bin/env bash
# N2604, promise 1: an earlier save that was copied back with a plain cp ran its memory on a later disk.
# Cause: the hook told saves apart by their files' times.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
put() { io "write -P $1 0 64k" && io flush || exit 2; }
is_refused() { # what the file is, and a command of virsh
  virsh -q "${@:2}" 2>said && wrong "$1 runs on a later disk"
  grep -q 'does not have the stamp' said || broken "it failed for another reason"
}
restored() { virsh -q "${@:3}" && io "read -P $2 0 64k" || wrong "$1 cannot be restored"; }
# A sound file that has lost its time is refused, until the operator runs the command that the refusal names.
vouch_for() { # the file, and a command of virsh
  virsh -q "${@:2}" 2>said && wrong "$1 is restored, although only its time could tell it from a snapshot's"
  touch -d "$(sed -n 's/.*`touch -d \([^ ]*\) FILE`.*/\1/p' said)" "$1" || wrong "the refusal does not say what to do: $(cat said)"
}
managed=/var/lib/libvirt/qemu/save/web.save

domain web /run/vms/web.sock && virsh -q save web "$W/first-boot" && virsh -q start web || exit 2
put 1; virsh -q save web "$W/first" && cp first-boot copy || exit 2
is_refused "another boot's save" restore "$W/copy"
cp first copy && touch -d 2001-01-01 copy || exit 2
vouch_for copy restore "$W/copy"
restored "a copy with an old time" 1 restore "$W/copy"

put 2; virsh dumpxml --migratable web >live.xml && virsh dumpxml --inactive web >inactive.xml && virsh -q save web "$W/second" && cp first copy || exit 2
is_refused "a copy of an earlier save" restore "$W/copy"
touch -r second copy
is_refused "an earlier save with the last one's time" restore "$W/copy"
is_refused "an earlier save under the last run's XML" restore "$W/copy" --xml live.xml
restored "the last save under the domain's own XML" 2 restore "$W/second" --xml inactive.xml

put 3; virsh -q managedsave web && mv $managed third && cp second $managed || exit 2
is_refused "an earlier save in the place of a managed one" start web
cp -p third $managed || exit 2
restored "a managed save that was copied back" 3 start web

# Without virsh, a run keeps the stamp of the save that it came from.
virsh -q save web "$W/fourth" && mv "$(type -P virsh)" /run/hidden-virsh || exit 2
virsh() { /run/hidden-virsh "$@"; }
restored "a save, without virsh," 3 restore "$W/fourth"
put 5; virsh -q save web "$W/fifth" && cp fourth copy || exit 2
is_refused "an earlier save with the same stamp" restore "$W/copy"
element=$(grep -o '<run [^>]*>' said) && virsh save-image-dumpxml "$W/fifth" | sed "s|<swarmbootrun:run [^>]*>|$element|" >vouched.xml || exit 2
virsh -q save-image-define "$W/fifth" vouched.xml || exit 2
vouch_for fifth restore "$W/fifth"
restored "a save that an operator has vouched for" 5 restore "$W/fifth"

# The changelog's step for a guest that has run since 0.6.0.
virsh -q metadata web --live --uri urn:swarmboot:libvirt:run:1 --key swarmbootrun --set "<run stamp='$(cat /proc/sys/kernel/random/uuid)'/>" &&
  virsh -q save web "$W/sixth" || exit 2
restored "a save of a guest that an operator has stamped" 5 restore "$W/sixth"
