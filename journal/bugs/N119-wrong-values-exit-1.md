# N119: wrong values exited 1

## Who found it

A model tester, working on the jobs part.

## How it showed

A malformed image, an impossible `--socket-owner` and a key of the wrong role exited 1, which under `run` is also a failed test's
code.

## Cause

The exit code was decided in two places, and neither knew the node's `bad_request`. A wrong role counted only for daemons.

## Fix

`exitCode` decides for every command, from the kind of error. A path such as `//v1/status` gets `unknown_call`, and no redirect in
HTML.

## Test

`TestAWrongValueExitsWith2WhoeverNoticesIt`. It fails on 352526e. Three assertions in `keys_test.go` and `rollout_test.go` wanted
1 for a wrong role, against the manual, and now want 2.

## Cost

A script that looks for 1 after a wrong key must look for 2.
