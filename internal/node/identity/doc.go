// Package identity is what a host keeps of itself in host.json: its ID, the images and tags that it may attach while no origin
// answers, the names that have been removed, and its latest receipt. It opens no connection and starts no goroutine.
//
// An ID belongs to one data folder on one machine. A folder that turns up anywhere else may be a copy, so it takes a new ID, and
// gc goes on sparing whatever the old one could have attached.
//
// An address counts as part of the machine, because another one is all that sets an exact clone apart. The ID outlasts a change
// that the operator cannot have made for that purpose: one while the node runs at an address that it has, and one that leaves the
// machine its old address.
//
// Package origin/catalog has the origins' side of these rules.
package identity
