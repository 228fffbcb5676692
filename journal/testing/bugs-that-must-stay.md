# A second reading of the bugs that are said to stay

A model that had written none of these arguments read each in `journal/bugs`, beside the promises. It ran none of their scripts, and had no time to build any of the attempts named here.

| ID | Verdict |
|---|---|
| X5 | Proven. The command asked for one copy, and that is gone. |
| X9 | Holds. A refusal was built, and stopped new farms. A new host cannot tell the two apart, and is warned, as promise 7's first exception says. |
| X62 | Proven. Disks, settings and messages equal those of a lone origin's restart. |
| X100 | Proven. The clone's messages equal those of the host after a restart. |
| X103 | Proven for a copy with no mark, which equals a stopped farm. |
| X117 | A choice between two promises. Refusing would end it, and would break promise 4's boots with every origin away. |
| X118 | Proven only while a source with no lease may be published with no checksum. Demanding one is a fix for all but backing files. It was rejected for its cost, and not built. |
| N807 | Proven. Everything equals the start of a new farm of one. |
| N880 | Proven. The step and the exit cannot be one event. |
| N1544 | Proven only while a pair both gives tags from one origin and takes a replacement with no command. Giving up either was not built. |
| N1788 | **Not proven.** Giving the grace after every restart would close it for 7 days, and costs only room. It was not built. |
| N2200 | The loss is proven. The stale tag is not: the survivor could refuse each tag until it is moved again. That was not built, and would stop every tag after each `--force`. |

## Promise 7's exceptions

- **They do not cover N1544.** The old origin confirms the tag, no copy is rolled back, nobody has used `--force`, and no snapshot is involved. The promise expressly holds under cuts and replacements, so this bug breaks it.
- **They do not cover N2200 as it is shown.** The second exception names `--force` while a silent member *still runs*, and here the others are off. It also names the rollback of every copy, which fits only
  if their disks are gone too. With those disks intact, this bug breaks the promise.
