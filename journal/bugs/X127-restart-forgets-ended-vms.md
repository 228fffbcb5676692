# X127: an origin's restart forgets the VMs that ended well

## Who found it

It was already known.

## How it showed

After a restart, an image's figures lacked its earlier guests, and were marked as partial. An alert fired again when an origin returned from a pause.

## Cause

An origin kept those VMs in memory. The alerts went by counters, which grow when an origin hears of an event.

## Fix

The origin saves its ended VMs in `ended.json`, at a pace that falls with their number, and once more when it stops. A host says which VM
was the last that it no longer reports. If the origin has that one, it has all before it. If not, as after a kill, the figures are marked as
partial, and that mark is saved too.

Two gauges give the age of the last failure and the last slow read, by the hosts' own dates. The two alerts pass over an origin whose last event is older
than their 5 minutes.

## Test

`internal/origin/dashboard/past_test.go`, a case in `packaging/alerts_test.yml`, and `test/known/fixed/x127-*.sh`, which failed before the fix.

## Cost

A new file of up to about 12 MB, and writes of about 200 kB a second while VMs keep ending. A kill loses up to a minute of a large farm's VMs. With hosts
of 0.5.0 the figures are still marked as partial. Trouble that no origin hears of within 5 minutes raises neither alert; the host is missing meanwhile, which has its own.

## Tried or weighed, and dropped

Putting the VMs in `racks.json` would have delayed the saving of hosts' troubles to the same minute. A time for each host, up to which the file is whole,
changes every second, so an idle origin would never stop writing.
