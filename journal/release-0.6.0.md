# What the fixes of 0.6.0 cost

0.6.0 adds no feature. Its fixes touch reads, writes, attaching and publishing, so each of those was timed against 0.5.0 (88dce62a).
The builds took turns, three runs each, on a 32-core VM that ran nothing else. Every run is listed, in seconds. The first run of 0.5.0 in each table was on new memory, with no untimed run before it.
These time all fixes together. A bug's own file has any figure that was taken for it alone.

The storms are the referee's, as in [the manual](../docs/performance.md). None had a wrong byte, or a late read on a healthy host. The other rows use one origin and one host.

| At ccffc8fd | 0.6.0 | 0.5.0 |
|---|---|---|
| `landing`, whole wait | 11.43, 11.03, 10.45 | 12.38, 10.76, 10.48 |
| Its time until bootable | 3.98, 3.96, 3.75 | 4.25, 3.89, 3.91 |
| `paused`, slowest boot | 10.58, 9.63, 9.51 | 10.32, 9.65, 9.38 |
| Its worst read | 0.13, 0.21, 0.43 | 0.12, 0.14, 0.23 |
| Publishing 256 MiB | 1.02, 0.94, 1.08 | 1.01, 1.06, 0.96 |
| 50 `tag` commands | 1.44, 1.34, 1.46 | 1.37, 1.28, 1.24 |
| 1 GiB of random 4 KiB writes over NBD, 16 in flight | 5.04, 4.92, 4.74 | 5.15, 4.79, 4.72 |
| **Reading 256 MiB of a `--file` with `dd bs=4k`** | **3.59, 3.41, 3.27** | 0.45, 0.41, 0.39 |
| Exporting 256 MiB | 0.64, 0.62, 0.61 | 0.67, 0.58, 0.58 |

| At 22039587 | 0.6.0 | 0.5.0 |
|---|---|---|
| `private`, slowest boot | 12.40, 12.54, 12.46 | 20.72, 12.40, 12.79 |
| 100 times `attach` and `detach` | 3.07, 3.45, 3.19 | 3.35, 3.21, 3.18 |
| 100 jobs that write one block | 4.75, 5.27, 5.15 | 5.42, 5.19, 5.15 |
| 10 standalone jobs that read one block | 0.66, 0.71, 0.69 | 0.71, 0.64, 0.68 |
| Publishing a VMDK of 4 GiB | 4.48, 4.27, 4.44 | 4.88, 4.49, 4.32 |

| At e7f20b70, after an untimed run of each | 0.6.0 | 0.5.0 |
|---|---|---|
| Publishing 512 MiB | 3.05, 3.04, 3.07 | 3.02, 3.10, 3.25 |
| Exporting it | 1.12, 1.03, 1.06 | 1.10, 1.03, 1.06 |
| Committing 512 MiB | 1.44, 1.15, 1.26 | 1.48, 1.41, 1.49 |
| 50 `tag` commands | 1.07, 1.03, 1.14 | 1.05, 0.99, 1.00 |
| 100 times `attach` and `detach` | 2.61, 2.61, 2.91 | 2.55, 2.38, 2.53 |
| 50 jobs that write one block | 2.08, 2.12, 2.44 | 2.15, 1.99, 2.11 |
| The same through `{file}` | 3.15, 3.27, 3.57 | 3.48, 3.41, 3.40 |
| 200,000 reads of 4 KiB over NBD, 16 in flight | 2.40, 2.27, 2.44 | 2.34, 1.98, 2.41 |
| As many writes | 5.36, 5.79, 6.04 | 5.59, 5.60, 5.92 |
| **Reading 256 MiB of a `--file` with `dd bs=4k`** | **2.83, 3.22, 3.46** | 0.23, 0.21, 0.23 |
| 40,000 direct writes of 4 KiB to a `--file` | 1.41, 1.47, 1.91 | 1.50, 1.36, 1.42 |
| 1,000 of 1 MiB, which [N2167](bugs/N2167-killed-file-server-fails-write.md) copies once more | 1.15, 1.03, 1.11 | 0.99, 1.12, 0.98 |

In 0.6.0's third run there, the VM waited 22 s for its processors, against under 2 s in each other run.

| At e7f20b70 | 0.6.0 | 0.5.0 |
|---|---|---|
| `landing`, whole wait | 10.50, 10.56, 10.72 | 11.30, 10.26, 10.20 |
| Its time until bootable | 3.98, 3.86, 3.79 | 3.85, 3.74, 3.75 |
| `private`, slowest boot | 12.23, 11.56, 12.20 | 18.63, 12.30, 11.87 |
| `paused`, slowest boot | 31.01, 38.91, 15.01 | 62.94, 37.72, 26.93 |
| Its worst read | 0.56, 0.66, 0.51 | 1.45, 0.76, 1.14 |

In those runs of `paused` the VM's processors waited 200 to 1,400 s in all for their host, so they compare nothing. It was timed once more, at 87f995b7,
with waits of under 4 s. The slowest boots took 9.72, 8.96 and 8.35 against 16.13, 9.20 and 8.48, and the worst reads 0.26, 0.30 and 0.34 against 0.39, 0.12 and 0.37.

Two costs show. Small buffered reads of a file take 8 to 15 times as long, since a file [has no page cache](bugs/N1506-open-brings-back-old-bytes.md) any more.
A change on a lone origin takes about 3 ms more, probably because it [saves its log twice](bugs/X112-damaged-lone-log.md).
A third is hidden in `landing`, where reading the source takes as long as the origin's check: an overlay is [bootable later](bugs/X113-bootable-before-whole.md).

A first try at timing jobs used a command that never opened its disk. It failed on both builds, and is left out.
Vhost-user-blk, farms with sites and placement were not timed.

## After the later fixes

These also took turns on a 32-core VM that ran nothing else, with the folders on its disk. Each build had one untimed run first, which is in brackets.

| At 0e1cfe4a | 0.6.0 | 0.5.0 |
|---|---|---|
| Publishing 512 MiB to an origin | (2.41) 2.39, 2.47, 2.36 | (2.70) 2.50, 2.32, 2.46 |
| **`publish --early` of a 16 MiB overlay on 4 GB, until bootable** | (0.82) **0.75, 0.71, 0.76** | (0.22) 0.24, 0.20, 0.19 |
| **The same after the origin's restart** | (0.67) **0.80, 0.83, 0.67** | (0.23) 0.22, 0.24, 0.23 |
| 100 times `attach` and `detach` | (3.13) 3.45, 3.56, 2.83 | (3.04) 3.04, 3.33, 3.10 |
| 30,000 writes of 4 KiB over NBD, 16 in flight | (1.18) 1.25, 1.13, 1.08 | (1.13) 1.14, 1.18, 1.17 |
| **Reading 256 MiB of a `--file` with `dd bs=4k`** | (3.07) **3.34, 3.12, 3.00** | (0.87) 0.22, 0.22, 0.23 |
| **Reading it through a private mapping** | (0.55) **0.57, 0.53, 0.56** | (0.46) 0.41, 0.43, 0.48 |
| 500 direct writes of 1 MiB to a `--file` | (0.85) 1.28, 1.28, 0.83 | (1.57) 1.02, 0.86, 1.11 |
| CPU-seconds of the whole run, with its set-up | (275) 279, 268, 261 | (210) 168, 177, 167 |

The VM waited under 2 s for its processors in each run.

An early publish is bootable 3.5 times as late, or half a second for 4 GB, since [the origin first reads the base](bugs/X113-bootable-before-whole.md).
Its store was in the page cache and it had 32 cores, so a cold or smaller origin will take longer. Small buffered reads take 14 times as long, and mapped ones 1.3 times.
The medians of attaching and of large writes are 11% and 26% higher, but 0.6.0 also has the fastest run of each, so three runs do not settle those.
The whole run takes 1.6 times the processor time. That was not split by load.

A first try stopped after its first load on both builds, since the VM lacked `qemu-img`. There eee62441 published in (2.35) 2.39, 2.41 and 2.38, and 0.5.0 in (2.76) 2.34, 2.35 and 2.32.

Each run is this script, in a checkout, after `go build -o sb ./cmd/swarmboot`. It needs root, jq, python3 and qemu-utils.

```bash
export BIN=$PWD/sb SCRATCH=/var/tmp; source bench/lib.sh
export XDG_CACHE_HOME=$dir/cache SWARMBOOT_DATA=$dir/node TMPDIR=$dir
to=(--to $origin --key $dir/key)
t() { local s; s=$(seconds "${@:2}" 2>$dir/log) || { tail $dir/log; exit 1; }; echo "$1 $s"; }
$BIN lab image gen:512MiB,seed=2 >$dir/small
$BIN lab image gen:4GB >$dir/large
start_origin
t publish $BIN publish $dir/small --name small "${to[@]}"
$BIN publish $dir/large --name large "${to[@]}" >/dev/null 2>$dir/log || { tail $dir/log; exit 1; }
early() {
qemu-img create -q -f qcow2 -b $dir/large -F raw $dir/$1.qcow2
head -c 16M /dev/urandom >$dir/new
qemu-io -f qcow2 $dir/$1.qcow2 -c "write -s $dir/new 100M 16M" >/dev/null
sync $dir/large $dir/$1.qcow2; sleep 2
b=$EPOCHREALTIME
$BIN publish $dir/$1.qcow2 --follow-backing --early --name $1 "${to[@]}" 2>&1 | tee $dir/log | { grep -q ^bootable || exit; e=$EPOCHREALTIME; cat >/dev/null; jq -nr "\"$1 \(($e-$b)*1000|round/1000)\""; } || { cat $dir/log; exit 1; }
}
early early
kill $!; wait; start_origin
early early-restarted
start_node
$BIN run small -- qemu-img compare -q -f raw -F raw $dir/small '{uri}' 2>$dir/log
many() { for i in {1..100}; do $BIN attach small --vm v$i && $BIN detach v$i || return; done; }
t attaches many
t nbd-writes qemu-img bench -f raw -t none -w --pattern 1 -s 4k -d 16 -c 30000 "$($BIN attach small --vm n)"
f=$($BIN attach small --vm f --file $dir/disk)
trap '$BIN detach f &>/dev/null; finish' EXIT
t file-reads dd if=$f of=/dev/null bs=4k count=65536
t file-mapped python3 -c 'import mmap,sys,zlib;f=open(sys.argv[1],"rb");zlib.crc32(mmap.mmap(f.fileno(),256<<20,mmap.MAP_PRIVATE,mmap.PROT_READ))' $f
t file-writes qemu-img bench -f raw -t none -w --pattern 1 -s 1M -d 1 -c 500 $f
```

### Storms

Each run is the referee's `storms NAME swarmboot --bin sb`, on the images `rc1` and `rc2-rebuilt`. Each storm had a new VM. Every run passed, with no wrong byte, failed read or read over 2 s on a healthy host.

| Storm | 0.6.0 | 0.5.0 |
|---|---|---|
| `landing` at d3920759, whole wait | (11.50) 11.29, 10.65, 10.57 | (11.67) 11.09, 10.76, 10.60 |
| Its time until bootable | (3.82) 3.96, 3.74, 3.77 | (3.89) 3.74, 3.96, 3.84 |
| Its time until safe | (4.25) 4.49, 3.93, 4.10 | (4.40) 4.12, 4.28, 4.15 |
| Its worst read | (0.14) 0.11, 0.04, 0.08 | (0.14) 0.09, 0.07, 0.07 |
| The VM's wait for its processors, in all | (10) 7, 1, 1 | (6) 9, 3, 1 |
| `private` at da1a4a9f, slowest boot | (12.72) 12.31, 11.84, 11.33 | (19.05) 12.40, 12.00, 11.87 |
| Its worst read | (0.21) 0.54, 0.19, 0.36 | (0.59) 0.29, 0.31, 0.37 |
| The VM's wait for its processors, in all | (15) 2, 0, 0 | (24) 3, 1, 0 |
| `paused` at 26275533, slowest boot on a healthy host | (10.96) 9.90, 8.83, 8.76 | (20.28) 10.44, 9.34, 8.68 |
| Its worst read there | (0.34) 0.31, 0.10, 0.39 | (0.29) 0.15, 0.14, 0.43 |
| Its slowest boot on a paused host | (22.06) 21.54, 21.11, 21.25 | (26.29) 21.70, 21.51, 21.29 |
| The VM's wait for its processors, in all | (22) 2, 1, 0 | (115) 11, 1, 0 |

The paused hosts had 8 reads over 2 s in every run of both builds.

No storm shows a cost. Runs got faster as each VM aged, and 0.5.0 went first in each pair, so 0.6.0's small leads are no gain.
The fixes of N2560 to N2562 and N2580 touch a `--file`, and came after its loads were timed.
