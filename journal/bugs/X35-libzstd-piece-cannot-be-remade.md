# X35: a build without libzstd cannot make one of libzstd's pieces again

## Who found it

It is a cost that [libzstd](../libzstd.md) records.

## How it showed

With no sound copy on any origin, publishing the file again with such a build is refused, with a message that names the build that
can repair it.

## Cause

A piece's name is the hash of its stored bytes, and the digest covers the names. The Go encoder gives other bytes for the same
content.

## Fix

None. Keeping the digest takes the very bytes that libzstd gave, so libzstd itself, or a second preimage of SHA-256. Nothing is lost
or answered wrongly: a build with a C compiler repairs the image, and any build publishes the file under a new name.

The entry's other half, a way back from an upgrade, is not promised. A backup from before the upgrade is that way.

## Test

`test/known/x35-*.sh`, which is expected to fail.

## Cost

Nothing.

## Tried or weighed, and dropped

The machine's own `zstd` program was tried as the encoder, since the hash would check its result. Version 1.5.4 gave the bytes of the
bundled 1.5.7 for 13 of 274 pieces, so it repairs nothing unless the versions match.

Naming pieces by their plain bytes would make every host decode what it only passes on, and change every digest.

**libzstd as WebAssembly works, and was not kept.** The bundled sources were compiled with `zig cc -target wasm32-wasi -Os -mexec-model=reactor`, and run in wazero 1.12. That gave the C code's very bytes
for all 3,885 pieces tried, generated and real, at 69 to 93 MB/s after a start of 0.24 s. But a search found no Go module that ships such a build. The repository would have to carry 320 KB of another project's
compiled code, a second compiler to renew it, and a runtime, all to spare an unpackaged build one refusal. [A translation to Go](../libzstd.md#without-a-c-compiler) gave other bytes.
