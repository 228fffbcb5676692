# N241: the runbook cleared a damaged list of hosts too soon

## Who found it

A model tester, working on the operator part.

## How it showed

`hosts.json.damaged` was deleted once the other origin had been up, as the runbook said. That origin had been down when a host
attached, and `gc` freed the image.

## Cause

The runbook asked for less than the origin's own message did.

## Fix

It asks for every host with a VM too.

## Test

None in Go: the program was right, and only the page has changed.

## Cost

None.
