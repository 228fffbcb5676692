// Package address chooses the addresses that a host offers to its peers.
//
// A host has one address by which the roster knows it, and up to three others that peers try if they cannot connect to that one.
// The best evidence that an address can be reached is that the kernel uses it on the way to an origin. Among such addresses, the
// choice prefers, in this order:
//
//  1. one on an ordinary network to one on a tunnel, and that to one on a bridge for guests, which every machine numbers alike;
//  2. one that lasts to one that is temporary or deprecated;
//  3. the one that the host last had, since a new address moves the host's share of every image;
//  4. one whose subnet has an origin;
//  5. IPv4, which more peers have.
//
// The choice is a pure function of a [Survey], so it can be made again whenever the network changes.
package address
