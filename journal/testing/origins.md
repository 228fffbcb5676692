# Testing the fixes to origins

A model tested commit 9d9d585 as separate processes. Each find has a script, and passes with its trigger left out.

## Finds

"Old" says whether 352526e shows it too.

| ID | Severity | What goes wrong | Old |
|---|---|---|---|
| N620 | Loss | A dead origin leaves `--peers` before its `forget`. Nothing notes the loss, and `gc` frees the image of a disk that only it knew. | Yes |
| N621 | Loss | The same, if its empty replacement is restarted before the other origin could call it. | Yes |
| N622 | Medium | `tag` takes an image that has a record and no pieces, which `images` shows as `0/1`. Jobs on the tag get EIO. | Yes |
| N623 | Medium | With one origin's file system dead, `tags` exits 1 and not 75, so the runbook's rollback stops before its `tag`. | Yes |
| N624 | Low | After a restore from a backup that a `gc` tore, `images --check` and `verify` fail for a freed image until a `forget`. | No |
| N625 | Loss | A lone origin that is restored from any backup frees a known, stopped host's image. The runbook warns, but promise 6 says that `gc` waits. | Yes |
| N626 | Wrong answer | A `tag` is cancelled during a second of packet loss. The kernel resends its order, which silently undoes a later `tag`. | Yes |
