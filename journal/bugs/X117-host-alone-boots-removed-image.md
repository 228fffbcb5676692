# X117: a host with no origin boots a removed image

## Who found it

The log's design named it.

## How it showed

A host that has missed an `rm` boots that name while no origin answers, with a warning.

## Cause

It cannot tell that outage from one with no `rm`.

## Why it stayed until 0.7.0

The only other default is to refuse in both. That was weighed anew, and lost. It would stop every new job of the farm in an outage, which promise 4 rules out. What it would prevent is a job that gets exactly the bytes that it named, and gc spares those until the host has heard of the removal. `--confirmed` is there for jobs that must not run a withdrawn image.

## The fix

[A bare name needs confirming](../confirmed-names.md). A digest or `--stale-ok` still boots in an outage.

## Test

`names/lone-host-refuses-removed-image.sh` checks it.
