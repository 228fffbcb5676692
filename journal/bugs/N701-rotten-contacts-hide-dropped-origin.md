# N701: a damaged contacts.json hid an origin that had left `--peers`

## Who found it

A model tester, who was given the latest fixes to origins and publishing to break.

## How it showed

The file rotted, and the other origin, which alone knew a host, died and was taken out of `--peers`. `gc` freed that host's image.

## Cause

[N627](N627-rotten-contacts-hide-lost-origin.md) made up for the damage only with the addresses still in `--peers`.

## Fix

The damage itself counts as a lost origin, and makes a row for unknown hosts.

## Test

`test/known/fixed/n701-*.sh`.

## Cost

After any damage to the file, `gc` spares the images so far until one `forget`.
