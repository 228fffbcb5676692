#!/usr/bin/env bash
# N1742: Promise V9: /metrics is in Prometheus's text format, with a HELP line for each metric.
# Once two images have been booted, two families alternate, each time with HELP and TYPE again. The format forbids that, so
# `promtool check metrics` and collectors with the same parser refuse the whole page. The Prometheus server itself accepts it.
# Cause: originMetrics (internal/monitor/origin.go) writes both families in one loop over the images. CONTROL=1 boots one image.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms

name_origins $A; origin A --monitor 127.0.0.1:7480; node 1; wait_for hosts_up 1
images="rc1 rc2"; [ "$CONTROL" = 1 ] && images=rc2
for image in $images; do pub $image; "$SB" run $image --data n1 -- qemu-io -f raw -c 'read 1M 64k' -c 'read 0 4k' '{uri}' &>last.log || broken run; done
scraped() { curl -s --noproxy '*' 127.0.0.1:7480/metrics >metrics; grep 'whole_wait_seconds{image="rc2"}' metrics; }
await 15 scraped || broken "no whole wait"
twice=$(awk '$2 == "HELP" { print $3 }' metrics | sort | uniq -d | xargs)
[ -z "$twice" ] || wrong "declared twice: $twice. $(promtool check metrics <metrics 2>&1)"
right "each family is declared once"
