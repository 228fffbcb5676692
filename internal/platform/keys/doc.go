// Package keys holds a farm's key files and makes TLS 1.3 configurations from them.
//
// A farm is an Ed25519 key. It signs one certificate for each holder, and a peer is whatever
// role a trusted farm has signed for it, until that farm revokes it. Host names play no part, and clocks only for keys that expire.
//
// docs/formats/key.md gives the files' format.
//
// # Key files
//
// A daemon notices a changed key file within a second. It keeps its old key if the new one is unreadable, damaged or for another role.
// Errors name a farm by the eight hexadecimal digits that keygen prints. Each machine judges an expiry by its own clock, and closes that
// key's connections within 2 s of it. A machine whose key gets another label or farm closes all its connections, and makes new ones.
//
// # Revocations
//
// A farm's key revokes only the keys that it issued. A revocation needs one origin and no majority, because every daemon keeps all
// revocations and passes them on. So one host is enough to teach a farm that is restored from older backups. The command succeeds once two
// members have saved the revocation, or the only one. It then names the members and hosts that have not confirmed it after 5 s.
// A list of revocations is complete if every member answers, or if all but one do and none of them has yet to catch up.
//
// Unless it is forced, the command refuses a label that an origin or a witness uses, or may use if it is down. It also refuses one that
// several hosts use if they are over half of those that are up, and one that has never called the farm, which is probably mistyped.
//
// Commands keep no revocations. Before one takes an origin's word, it asks every origin that it names for theirs, and waits a second
// after the first answer for the others.
package keys
