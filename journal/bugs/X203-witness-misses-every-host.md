# X203: a witness's metrics count every host as missing

## Who found it

An earlier lead, which a model followed in the code and showed in a test.

## How it showed

The witness listed the log's hosts as missing, since none ever checks in there.

## Cause

It followed the catalogue's hosts as an origin does.

## Fix

It no longer does. The same lead had a `gc` that exited 1 on a full origin after it had freed room. Such a failure now exits 75: see
[N1655](N1655-gc-exits-1-after-freeing.md).

## Cost

None.

## Test

`TestAWitnessMissesNoHost`.
