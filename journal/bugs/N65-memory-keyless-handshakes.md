# N65: handshakes with no key took a daemon's memory

## Who found it

A model tester, working on the review part.

## How it showed

2,000 connections, each with an unfinished handshake message, took a node with `--memory 128M` to 265 MiB. An origin took as much.

## Cause

Strangers were bounded in number by descriptors alone, and `crypto/tls` keeps a handshake message of up to 64 KiB, or 256 for
certificates.

## Fix

A port has at most 256 places for strangers, and reads 8 KiB from each until its key is proved. The same flood now leaves the node
at 50 MiB.

## Test

`TestUnfinishedHandshakesTakeLittleMemory`, for both daemons. It fails on 352526e.

## Cost

A flood whose connections send something and then stall now fills a port at 512 connections a second, and not at 4,096. Members
then wait in the kernel's backlog.

## What was tried or weighed

The bound on bytes alone is too little: a stranger that sends a valid first message costs the keys, buffers and stack of a
handshake. Lifting the bound in `VerifyConnection` is too early, since that runs before the caller has proved that it holds the
certificate's key.
