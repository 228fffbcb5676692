# What the everyday commands take

`bench/commands.sh` runs two origins and 400 nodes in racks of 20 on loopback, with a generated 30 GB image. These figures are for
orientation only: all 402 daemons, the generator and the command shared 4 cores of a 32-core virtual machine with a load of 70 to 170.
Images are piped from the generator, which takes 10 s alone. Whole releases ran once. The other figures are medians of
three to nine runs.

| Command | Seconds |
|---|---|
| `publish --store`, first release | 70 |
| `publish --tag`, next release | 37 |
| `publish https://`, next release, from `socat` | 51 |
| `publish`, 64 KiB | 0.39 |
| `tag` | 0.023 |
| `run`, an empty job | 0.028 |
| `attach` and `detach` through the API, with `curl` | 0.018 and 0.010 |
| `drain` | 0.98 |
| `commit` after 1,000 scattered writes, before the change below | 30 |
| `images` and `vms --all`, with 800 disks | 0.19 and 0.24 |
| `rm` and `gc` of a tiny image, beside seven large ones | 23; 8.9 in an earlier run, beside six |
| `gc` of a whole release, in that earlier run | 30 |
| One origin paused: `publish --tag --min-origins 1`, 64 KiB and a next release | 1.6 and 40 |
| One origin paused: `tag --min-origins 1` and `run` | 1.0 and 0.53 |

**A paused origin.** A lone `publish --tag` took 12 s, because the command and the origin each waited out their timeouts. The command
now gives the missing origin 1 s once it has enough, and the origin gives it 0.3 s.

**Commit.** The first guess was that it fetched index pages one at a time. Fetching them together changed nothing. The node's counters then
showed the cause: it took the commit's scattered reads for a guest's, and read 512 KiB ahead of each. Those reads also went into the
image's profile. Now neither follows them. On a 4 GB image, the host receives 27 MiB where it got 276, and the commit took 11 s where it took 17,
in single runs. The 30 GB figure was not measured again: one attempt ran out of its four minutes at a load of 250.

**Left.** `gc` walks the index of every kept image, however little it frees, and publishes wait for it. `drain` waits for the host's next report.
