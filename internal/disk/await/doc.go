// Package await is how a front end waits for a client's next request with as few wake-ups as can be.
//
// All connections share the process's pool of workers, each through a Source or a Bell.
// The workers wait in one epoll set, unseen by Go's scheduler, and the one that the kernel
// wakes serves the request itself. A busy worker takes the next request without sleeping. See journal/worker-pool.md.
//
// A worker is in one of two states:
//
//   - Free: it waits in the epoll set, or does something brief and will soon wait again.
//   - Away: it has called Leave, since it may block. Afterwards it becomes free again, or ends if there are enough without it.
//
// No descriptor waits for another's slow request. While no worker is free, a relay watches the epoll set and starts one.
// If all free workers block without having left, a timer counts them as away.
package await
