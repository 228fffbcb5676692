# A check of the tests that were changed for 0.7.0

A model that wrote none of them reviewed the commits after 11f9706d, up to ec86431a. It asked whether each changed test is as strict as before, whether it still shows its bug, and whether it has a new way to fail.
It also tried the changes to the product on a farm.

## What broke

e524b972 listed N3902 among the known issues without a script. `TestTheKnownIssuesAreThoseWithAScript` then failed in every run, in the lanes system and timed. So a change to the docs alone can fail CI.

`memory/starved-node-stays-in-limit` is now that script. It makes the load under which the bug was seen, but has not yet shown it: it saw 161 to 171 MiB of 192 in eight runs.
With two and four times the busy loops it saw 173 to 182 MiB, and took two to four times as long, so those were not kept. It reports the bug as not shown, which fails nothing.

## Shared helpers

The 70 scripts that were changed, pause a process or use libvirt passed together, eight at a time on four cores. Four timed ones passed by themselves.

| Change | Verdict |
|---|---|
| `kill -STOP` waits until no thread runs or sleeps | Sound. It makes each pause surer. Every caller was read: a process that has ended, is traced, or waits in the kernel counts as halted, and none gives it a group. |
| `kill` traces all processes before the first signal | Sound. It still signals nothing outside the sandbox. |
| `virsh` waits for the hook's stamps | Sound. No script runs it in the background or under `timeout`, and it keeps the exit code. The three edited scripts all say WRONG with 0.6.0. |
| A snapshot of memory is followed by 50 ms | Sound, since a longer wait cannot fail. No script now restores a snapshot that is within 20 ms of a save, which the manual states as a limit. |
| Guests boot with `clearcpuid=cx16` | Sound. The disk of `build-disk` had to be built again to get it. The example's script and the examples' four tests of `test/e2e` then passed. |

## Single tests

| Test | Verdict |
|---|---|
| `commit/job-without-verdict-is-not-published` | As strict. `--fresh` comes after the check for the bug. It fails with the commit before 5156c940. |
| `files/late-answer-gives-no-older-folder` | Surer, since the node leaves a file that is in its socket's place. It fails with the commit before c33b71cf. |
| `monitoring/tells-that-tags-work` | As strict. With the fix taken out it failed 3 runs of 3. |
| `files/buffered-write-stays-beside-an-asynchronous-one` | As strict. Only an interrupted wait is repeated. It fails with 0.6.0. |
| `export/slow-standalone-reader-asks-one-origin` | The limit is the same, and the link is slower. It judges the mean and not the median, and no longer has the origins' calls on the reader's link. Its author's runs with the bug were not repeated. |
| `gc/forget-with-one-origin-frees-nothing` | As strict. It waits for the image in place of 2 s, and still requires the refusal. It was not run with its bug, whose code the one log has replaced. |
| `restores/other-origins-backup-spares-image` | As strict. Only the copy is made during a pause. |
| The 14 scripts that wait for `umount` | As strict. A file system that stays busy still fails the set-up. The two that are expected to fail still do. |
| `jobs/example-job-ends-after-commit`, `TestASlowHostGivesUpItsShareAndRemembersThat` | They run by themselves now. Their own loads and limits are the same. |
| `TestCommitTakesADiskWhoseFileFailedNoWriter` | As strict. It still makes no request between the server's replacement and the close. |
| `TestAStoresGroupCanReadItsCatalogue` | Sound. The umask is set in the test's own process. |
| The new fixtures of `test/formats` | They pass from a fresh clone. They also pass with Go's clock 25 hours, a year and ten years ahead, and 2 hours, 2 days and a year behind. |

## The product

One farm tried these changes together. 0.6.0 served a file to a writer, and was upgraded under it. A second writer mixed buffered and asynchronous direct writes on a new file, and read each back.
Meanwhile its dropper was killed 28 times, the node and the file's server once each, and `gc` ran. No read was stale. Both commits had the right bytes, before and after a backup and its restore.

| Change | Verdict |
|---|---|
| A dropper is used only once it has its name (N4000) | Sound. A server starts its own program as the dropper, so the two ends never differ in version. |
| `vfs.MemoryFile` | Sound. A snapshot's files have other names in errors, and nothing else uses those. |
| `verify` and `restore` share their default for `--store` | The same logic. `verify` found the store through the config file. |
| The node's pod takes its budget from its request | The node takes a plain number of bytes, as a kubelet gives it. It was not tried under a kubelet here. |
| The split of `internal/snapshot/machine.go` | Only lines have moved. |
