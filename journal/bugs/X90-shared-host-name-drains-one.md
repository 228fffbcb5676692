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

A namesake may reach only an origin that the command does not. So a drain by name needs every origin of the farm, and otherwise exits 75 with the address that it has found.

## Cost

While an origin is down, a host is drained by its address or ID.

## Test

`test/system/drain/refuses-shared-host-name.sh`. `x90-namesake-behind-unreached-origin.sh`, beside it, failed until every origin was needed.
