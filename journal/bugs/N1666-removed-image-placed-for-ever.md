# N1666: hosts place a removed early image for ever

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

An early image was warmed, its publisher was killed, and it was removed. Hosts went on asking for its pieces, ten minutes a try, and placed nothing
else meanwhile.

## Cause

The scheduler gave every reader a guest's ten minutes. And a host dropped an image only when it left the origins' list, which an unfinished one never
enters.

## Fix

The scheduler has the rule once, in `dismissReaders`: when every linked origin and the roster's hosts have refused a piece, any reader but a guest
fails after 5 s. A placement that fails asks whether its image is removed, and then drops it. Otherwise it tries again after 30 s, or when the upload
ends.

While no origin is linked and none has refused, background work still waits, since failing would only delay it after the outage.

## Cost

An early image whose upload is slow is placed in bursts. One that is abandoned and not removed takes a few seconds of each round of placement.

## Test

The scheduler's scenario `only-guests-await-lost-piece`, and `test/known/fixed/n1666-*.sh`.
