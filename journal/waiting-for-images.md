# Jobs that start before their image

## The problem

A pipeline published, and then started its jobs. The scheduler's own delay came on top of the publish, and a name that is bootable before
`publish` exits was of no use to anybody who waited for that exit.

## The options

| Design | For | Against |
|---|---|---|
| The job repeats `attach` | No code | The last job wakes a whole period late. Every try costs a process, and a confirmed lookup at each origin |
| The node looks again at each update of its check-in | No new call | An update waits up to 30 ms in `announce` and 50 ms in the roster's batch, and for the image's plan. It lists no tags, and only the newest 64 images. With an origin down, a lookup of an unknown name takes 10 s. Not built |
| **A long poll of each origin, shared by a host's jobs** | It wakes with the log's entry. An idle wait costs nothing but a stream | One more call |

64 jobs on one host waited 5 s for an image of 8 MB, with two origins, on a busy machine. Three alternating runs:

| | Last attach after `publish` exits, ms | The daemons' processor time, s |
|---|---|---|
| A repeat every second | 1,008; 1,009; 1,006 | 2.6; 3.0; 3.4 |
| `--wait` | 62; 68; 69 | 1.0; 1.0; 1.1 |

## What keeps it simple

- The poll is only a hint. The attach that follows makes the ordinary lookup, so a stale or lying origin can at worst wake a job early, and promise 7 needs no new argument.
- The wait comes before the claim on the VM. Inside it, `detach` and `drain` would have queued behind a job for its whole wait.
- The origin first says that it is going to wait. Without that line, `--wait 1ms` of an image that exists would race its own round trip and exit 75.
  A host that hears from no origin waits at least the 10 s that any attach does.

## Choices where the task was silent

- `TAG@DIGEST` waits for the tag to move there, since a tag can. `NAME@DIGEST` with other bytes fails at once, since a name cannot.
- A drain ends every wait with 75, so that the scheduler can move the job while the publish is still under way.
- `warm` and `drain` already had a `--wait` that is true or false. `SWARMBOOT_WAIT=true` would have broken every `attach`, so the new flag has no variable.
