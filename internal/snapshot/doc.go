// Package snapshot saves a QEMU guest's memory and devices, and starts other guests from them. docs/snapshots.md is the manual, and
// docs/formats/snapshot.md describes what is stored.
//
// # The stand-in
//
// A job's command may run QEMU itself, through a wrapper, or from a script. An [Escort] therefore puts this program in QEMU's place,
// in the command's arguments and on its PATH:
//
//	command -> stand-in, which becomes QEMU
//	               |
//	             Escort -> [Save] or [Resume]
//
// The stand-in sends its arguments to the Escort, and executes QEMU with those that it gets back. So QEMU has the process ID, the files and
// the signals that it would have had. The same connection then is a QMP monitor of that QEMU, beside any that the user has.
//
// # One moment
//
// The guest's memory is a file, which a migration with x-ignore-shared leaves out of its stream. QEMU stops the guest and finishes its disks'
// requests before it completes that migration. The memory, the stream and the disk then belong together until the guest runs again or
// something else writes to the disk. Save rules out the first, and its caller the second.
//
// The guest is not paused beforehand, since the stream would say so, and every clone would then ignore its own -S or an early cont.
//
// # What a resume checks
//
// QEMU loads a stream into many machines that it does not fit, and never asks what a disk holds. So both sides describe their machine
// through QMP, which shows what QEMU has made of the command, however that was written. The stream is sent only if the descriptions
// are equal and the disks are unwritten. No guest can run before it has the stream.
package snapshot
