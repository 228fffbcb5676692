# X115: a saved libvirt domain loses its disk

## Who found it

A model that listed the limits which the documents admit.

## How it showed

`virsh save` and `managedsave` succeeded, and the disk ended with the domain, so the guest could not be restored.

## Cause

libvirt calls no hook before a save, and afterwards calls the same ones, with the same arguments, as for any stop.

## Fix

During the hook `stopped`, libvirt's status file still names the save as the domain's job. The hook then puts an empty note in the VM's folder,
and `release` spares the disk. A restore needs that note, and resumes the disk. The note goes only once the guest has started, so a failed
restore can be repeated. A plain start replaces the disk.

An earlier save's memory would not match the disk. Its XML is the same, so the hook looks at the time of the file that libvirtd has open.
A copy with a new time passes, as any old save does on an ordinary disk.

## Test

`test/system/libvirt/saved-domain-keeps-its-disk.sh`, with a real libvirtd 9.0. It fails without the fix.

## Cost

A saved domain holds back `drain` and `gc`. One that is undefined while saved needs a `detach`, since libvirt calls no hook for that.
The hook depends on libvirt's status file, which is not a promised interface, and runs at two more steps.

## Weighed and dropped

| Design | Why not |
|---|---|
| Keep the disk at every stop | Every stopped domain would hold its disk and its image |
| `detach --keep` at a save | It needs the node, a default `ttl` would delete the disk, and `drain` would let the host go. It is the fallback if the note cannot be made |
| Look for the file of a managed save | It misses `virsh save` |
