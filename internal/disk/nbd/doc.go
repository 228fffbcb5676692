// Package nbd serves a device over the Network Block Device protocol, and has a client for it.
//
// The server speaks fixed newstyle without TLS, because the socket's permissions guard the disk. docs/hypervisors.md lists its features and
// errors. NO_HOLE reserves no space, and base:allocation reports a sector of 512 bytes as data if any of it is.
//
// # Limits
//
// A write of over 32 MiB ends the connection. A disk takes 64 connections, each with 10 s for its handshake and 256 requests in progress.
// An option may have 64 KiB, and a reply lists up to 8,192 extents. While the process has no file descriptor free, requests and new
// connections wait.
//
// # Long reads
//
// A read that is too long for the memory at hand is served in parts, and comes in several chunks. Without structured replies, or with the
// DF flag, the server reads it twice: once to find any error, and once to send it. If only the second pass fails, the connection ends.
package nbd
