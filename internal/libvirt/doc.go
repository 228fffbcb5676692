// Package libvirt is the hook that gives a libvirt domain a clean disk at each start, and its own disk back after a save.
//
// libvirt calls restore, if it has saved memory, and then prepare and started. It calls stopped and release after any stop or failed start.
package libvirt
