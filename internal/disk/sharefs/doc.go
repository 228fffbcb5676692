// Package sharefs serves a share: a FUSE folder of read-only files, which many guests map at once. It runs in the node. A command
// mounts the folder and passes its [Mount] on, so the node needs no right to mount. See journal/shared-files.md.
//
// # Outlasting the server
//
// A mount works for as long as any process has its device open, and its requests wait in the kernel until one is read. Those that a
// server has read and not answered are in the mount's table, which is shared memory: the kernel itself copies each request there, so
// no kill can come between the taking and the noting. The next server answers them. The kernel ignores a second answer.
//
// # Invariants
//
//   - A read fails only if its thread has been killed. An error would be SIGBUS for a mapping, so every other read waits.
//   - The files' bytes never change, so no open drops a cached page.
//   - No mistake can change a cached page. A handle that may write gets the cache only if its program is known to map it privately;
//     see [mapsPrivately]. Any other is uncached, so the kernel refuses to map it shared, and passes its writes here to be refused.
//     A write through a cached handle fails before it touches a page; see [folder.GetXAttr]. So only a shared mapping that the
//     command line does not show can make a store, which docs/promises.md states as a limit.
//   - Every lock is granted, and none is seen. It would guard nothing, and one reader's lock would make every other QEMU refuse the file.
//   - The server never waits for a client, and never touches the mount.
package sharefs
