# A host's addresses

## The problem

A node chose one address, once: the one from which the kernel would reach whichever origin's name resolved first. Five scripts showed what
that did on ordinary networks (N2615 to N2619). A privacy address expired, a bridge's address was kept after the network came up, a tunnel
won the race, hosts without IPv6 could not dial those with it, and a name in `--advertise` gave no rack. Any other choice at the next start
made a new host, whose old ID held back `gc` (N3101). `farm` called a host that nobody could dial slow.

## The design

- Package `node/address` ranks all of the machine's addresses, from one survey of its devices and routes. Its doc has the order.
- The roster's entry has up to three further addresses: the other family on the same device, the sources of the other routes to origins,
  and the ordinary network of a host whose origins are all behind a tunnel. A dial tries them in turn, as it did a name's addresses.
  Programs of 0.6.0 ignore the field. A further address that two members have is never dialled, since NAT gives many machines the same one.
- The node lists its addresses each second, and looks at names and routes when they change, or once a minute. It then checks in again from
  its new address. While it has no route it stays where it is, so an outage moves no share.
- A host reports the suspects whose latest dial failed, and two such reports make the state `unreachable`.

| Option | Verdict |
|---|---|
| Offer the address from which the origin sees the check-in | That is the privacy address, the tunnel's or a NAT's |
| Key the roster and the grid by the host's ID, so that a move keeps its share | Hosts of 0.6.0 hash addresses, so the two releases would route differently during an upgrade |
| Choose by the site of each origin | A host learns that only from a link, and a site may have no origin |
| Remember which further address answered | One lost packet would send a neighbour's traffic through a tunnel for good. A dial to an address that drops packets costs 250 ms instead |
| Listen to the kernel's events in place of polling | Each guest's tap causes some, and names change with none |

## Staying one host

[X34](bugs/X34-gc-waits-for-a-host.md) had tried keeping the ID while the kernel's boot ID stays, and lost a kept disk to an exact clone. The
manual tells operators to give such a clone another address, so a card in common is not enough either. The ID now outlasts only those changes
that the operator cannot have made to set a clone apart:

| Change | Why no new clone passes |
|---|---|
| While the node runs | A copy of a running machine already spoke under the ID. It now takes a new one if its cards are all new, or if the process answers an origin at two addresses |
| The machine still has the old address | A clone that has it is at the original's address. Docker's and libvirt's bridges do not count |

The first draft had a hole. A clone that starts before its network has no address to compare, and would then have moved "while running".
So such a host is adrift: it attaches what it knows, says nothing to any origin, and is compared once it has a route.

A second reader found two more, and both lost a kept disk to `gc` ([testing/links](testing/links.md)):

- **N3300.** e255a20e also kept the ID for a new lease in the same subnet with a card in common. An exact clone with another lease looks just
  the same, so that rule is gone.
- **N3301.** A node with no address at all guesses its last one, and so did not count as adrift. It now does, unless the machine has that address.

X34 stays for any address that changes while the node is stopped, and for any change of `--listen` or `--advertise`.

## Results

The origin's bytes, in hundredths of the image, from the scripts in `test/system/network` on four cores of a busy machine:

| Case | 7247799c | Now |
|---|---|---|
| Privacy addresses, three hosts | 302 | 104 |
| A tunnel to another site, four hosts | 402 | 100 |
| Both families, six hosts | 155 | 100 |
| Two of three hosts get new leases | A node with no address does not start | 107, 100 |

Each is one run, apart from the last. In ten more runs of each on two crowded cores, none was over 104. The scripts of the late network and of the rack check only the address and the rack.

A farm of 0.6.0 with hosts of both families was upgraded under a guest, three hosts first and then the origin, and one host changed its
address in between. Every host kept its ID, and every read was right. An origin of 0.6.0 lists the old address as missing until it restarts.

That trial found N3102: one read on the host that had moved waited for 53 s. A socket whose own address has gone sends nothing, so TCP
counts no retransmission, and the scheduler kept the link as that of a slow origin. Data that cannot be sent now counts as a broken path, and the
read takes 1.4 s. A host that moves also redials all of its links.

It costs a node one request to the kernel each second, and the origins' names once a minute. A host that moves gets another share, which it fetches again.
