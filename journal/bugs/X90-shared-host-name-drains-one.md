# X90: `drain` takes a name that two hosts share

## Who found it

A model that read the fleet's tests for what they take for granted.

## How it shows

Two hosts have one name, and one origin has heard the name of only one, as just after its start. `drain NAME` drains that host, where it should refuse.

## Cause

Each origin resolves the name by what it has heard, and the command takes the first success.

## State

Open, and `test/known/x90-*.sh` shows it. The command should resolve the name on every origin before it gives any the order.
