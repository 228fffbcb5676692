// Package vhostuser serves a device as a vhost-user-blk back end: the hypervisor shares its guest's memory, and the guest's
// driver puts requests in rings there, which this process serves with no copy in between.
//
// # Limits
//
// A disk takes four hypervisors, 1 TiB of guest memory in 8 regions, and 64 queues of 1,024 entries. A request may have any length. The
// server works on one request for each 4 KiB of the disk's share of memory, which is up to 1,024, and takes the rest from the queues in turn.
// If the guest's driver cannot flush, every write is flushed.
//
// # Restarts
//
// The server answers no request that its own end cuts short, and waits as long as it takes for a hypervisor that has reconnected to speak.
// QEMU before 9.1 can hang for good if its guest is continued, or loads the driver, while the disk is disconnected. A restart while that
// guest is paused or has no driver can also make it hang at the next restart.
package vhostuser
