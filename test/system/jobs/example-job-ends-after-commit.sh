#!/usr/bin/env bash
# N1728: examples/README.md: `cloud-init/job` runs its test in the guest, and exits with the verdict.
# No fault. On an image that an earlier job of the example committed, the guest skips the test and never powers off, so the job waits for its limit of 30 minutes.
# Cause: examples/cloud-init/boot gives cloud-localds no meta-data, so every seed has the same instance-id, and cloud-init has already run for that.
# With CONTROL=1 the second job boots the first image again. Needs the disk of test/linuxguest/build-disk, and the examples in $EXAMPLES (default: ../../../examples).
# Its two boots take 50 to 80 s. The second misses its 90 s if the emulator gets a third of a core, as beside the builds of earlier releases.
# Runs alone.
. "${LIB:?}/preamble.bash"
MEMORY=256MiB
name_origins $A; origin A; SIZE=8M pub base
export EXAMPLES=$SRC/examples ACCEL=tcg
{ mkdir bin data && ln -s "$SB" bin/swarmboot && echo hello >data/greeting && (cd data && sha256sum greeting >SHA256SUMS); } || exit 2
PATH=$W/bin:$PATH
node 1
{
	mkfs.ext4 -q -d data data.raw 16M && "$SB" publish data.raw --name data &&
		"$SB" publish "$DOWNLOADS/swarmboot-linuxguest/disk.raw" --name debian &&
		"$EXAMPLES/cloud-init/job" debian data --commit built
} >first.log 2>&1 || { tail first.log; exit 2; }
image=built; [ "$CONTROL" != 1 ] || image=debian
"$EXAMPLES/cloud-init/job" $image data --vm v >second.log 2>&1 & job=$!
# A guest that has run its test may power off before it prompts.
timeout 90 sh -c "until grep -q login: second.log || ! kill -0 $job 2>/dev/null; do sleep .2; done" || {
	echo "the guest neither prompted nor ended"
	tail second.log n1.log; timeout 10 "$SB" status; ps -L -o pid,stat,time,wchan:24,comm -p "$(pgrep -d, --ns $$ --nslist net)"
	exit 2
}
if ! grep -q 'greeting: OK' second.log; then kill $job; wait $job; wrong "the guest did not run the test: $(tail second.log)"; fi
wait $job || wrong "the second job failed: $(tail second.log)"
right "the second job ran its test, and prompted $(grep -c login: second.log) times"
