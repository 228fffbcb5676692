# N1842: a plain `kill` or a crash of the server loses the file

## Who found it

A model that tested the fixes of files and formats.

## How it showed

After TERM or ABRT to `serve-files`, the guest's reads failed and the path was gone. 0.5.0 loses the file too.

## Cause

The fix of X133 covered only KILL. On TERM the server removed the files itself, and the holder took a crash's exit code for a deliberate end.

## Fix

While it has a holder, a signalled server just exits. The holder replaces it, also after a crash. It gives up at a second crash within ten seconds, since
the kernel resends the request that may have caused both. To end the files by a signal, send it to `hold-files`.

## Test

`test/known/fixed/n1842-*.sh`.
