# N2360: a killed `run` does not give the terminal back

## Who found it

A model that tested N1804's fix saw it once, and another wrote its script.

## How it showed

A script under `nohup` started a job that asked on the terminal, and then sent `run` KILL. The script was stopped at its own next prompt.

## Cause

`run` lends the terminal to its command's group, and only `run` takes it back.

## Fix

None was built, for lack of time. N1804's fix stays, since without it every such job hung.

## Test

`test/known/n2360-*.sh`, which is expected to fail.

## Cost

None.
