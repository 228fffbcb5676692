# X112: `verify` passes a damaged second copy, and trusts an origin that is cut off

## Who found it

Both were leads of a model tester.

## How it showed

- `verify` exited 0 on a lone store whose `log-copy/` was damaged, so one more bad sector would have lost every tag.
- `verify` excused damage to a removed image on the word of one origin that was cut off, and so had missed a host's claim on it.

## Cause

The check was older than [the second copy](X112-damaged-lone-log.md). `Overview.Releases` compared only the count of decisions, which a host's claim does
not raise.

## Fix

The check reads the second copy from the device, and names the cure. Only a list that the farm has confirmed releases an image.

## Test

`test/system/log/verify-finds-damaged-copy.sh` and `TestAnOriginThatIsCutOffReleasesNoImage` failed without the fixes. The second
lead was not run on real processes.

## Cost

While no origin can confirm its list, `verify` of a stopped store reports damage to a removed image that the farm may have freed.
