# N348: a loop device whose file is out of sight is refused

## Who found it

A model tester, who was given the fixes of `publish` and `warm` to break.

## How it showed

A container was given a read-only loop device, and not its file. `publish` refused it, even with `--sha256`. 352526e publishes it.

## Cause

N56's fix watches the file behind a loop device, which can change without the device's knowing.

## Why it breaks no promise

The refusal names its cause and loses nothing, whereas N56 bound a torn image. `--sha256` cannot stand in, since a device is
hashed in a reading of its own. Through a pipe there is only one reading, so `cat DEVICE | swarmboot publish - --sha256 HEX` is
safe. The manual and the changelog now say so.
