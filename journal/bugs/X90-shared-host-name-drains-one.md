# X90: `drain` takes a name that two hosts share

## Who found it

A model that read the fleet's tests for what they take for granted.

## How it showed

Two hosts have one name, and one origin has heard the name of only one, as just after its start. `drain NAME` drains that host, where it should refuse.

## Cause

Each origin resolves the name by what it has heard, and the command takes the first success.

## Fix

The command first asks every origin which addresses the name fits, and refuses if together they give more than one. The order goes only to origins that have answered that question.
A host that is listed as missing counts too. Before, a name went to the one host that was up, so a namesake's restart was enough to drain the wrong host.

A name that no answering origin has heard cannot count. That takes a host which reaches only an origin that the command does not. Needing every origin would close that, but no host could then be drained by name in an outage.

## Test

`test/known/fixed/x90-shared-host-name-drains-one.sh`. `test/known/x90-*.sh` shows the case that remains, and is expected to fail.
