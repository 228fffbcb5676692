// Package libvirt is the hook that gives a libvirt domain a clean disk at each start, and its own disk back after a save.
//
// libvirt calls restore, if it has saved memory, and then prepare and started. It calls stopped and release after any stop or failed start.
//
// # A domain's states
//
// The notes of records.SavedGuest hold the state. They lie in the disk's folder, and so end with the disk.
//
//	Running    A save leads to Saved. Any other stop ends the disk.
//	Saved      The disk stays attached. A restore of the matching memory leads to Restoring, and a plain start replaces the disk.
//	Restoring  The guest is Running once it has started. If the restore fails, the guest is Saved again.
//
// # How a save is matched to its disk
//
// libvirt never tells a hook where it has saved a guest, but it copies the domain's XML into that file. So each run of a domain, from
// a start or a restore until the stop, gets a random stamp in the metadata of its live XML. A save ends its run, so a run has at most
// one. The hook notes the stamp beside the disk at the save, and restores only a file that holds it, whatever its name.
//
// A run begins with the stamp of the XML that it started from, which an earlier save may hold. That stamp is noted as inherited, and
// never counts. A run that ends without one of its own can be restored only once an operator has put the noted stamp into its file.
//
// A snapshot's file of memory looks like a save, and has the stamp of its run too. So the file is compared with each that libvirt has a
// record of. One without a record differs from the save only by its time, so the file must also have been written during the save.
// The time can only refuse a file, and never admits one that its content has refused.
package libvirt
