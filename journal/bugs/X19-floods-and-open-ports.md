# X19: a flood can delay new connections, and the monitoring port asks for no key

## Who found it

It was already known, from the manual.

## How it shows

Strangers that keep a port's places full make members wait in the kernel's backlog. Anyone who can reach the monitoring port sees
the farm's state. A disk from before the third release belongs to the whole control group.

## Why it breaks no promise

Strangers are promised a bounded share of descriptors, and since [N65](N65-memory-keyless-handshakes.md) of memory. Links that are
up are not touched, and no daemon can keep a flood off its own network card. The monitoring port is on loopback unless the
operator moves it, and changes nothing. An old disk has no recorded owner, and guessing one would lock its job out. `docs/keys.md`
and the changelog state these limits.
