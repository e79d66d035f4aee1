# Sites

The product knew operators only as a privacy check. A trial as ten sites of two workers with T = S = 2 gave no wrong result, but ordinary site faults stopped the job:
one site was S workers, so the next pause left no quorum. Three kinds of real network never worked. This entry has the emulation, the configuration and those networks.
The rates under faults are in [site-rates.md](site-rates.md), and the operator's view is in [site-status.md](site-status.md).

## Emulation

`tests/sites/` gives each host, each site's router and one core their own network namespace.

| Property | Mechanism | Rejected |
|---|---|---|
| Delay | A process per site reads the site's outgoing packets from a TUN device and writes them back after a constant time. One delay per process needs only a FIFO, so it is 50 lines of Python. | netem, which this kernel lacks. A forwarder in C that also routes and limits rates, as in the first trial: it has one host per site, and its rates are fixed at its start. |
| Uplink | A token bucket on each end of the router's link, with a queue of 100 ms. It can change during a job. | |
| Partitions, MTU black holes | nftables in the core | Rules on the host: its own `send` then fails at once, instead of timing out. |
| NAT | nftables in the router, so that several hosts share a gateway | Rules on the host, which cannot show the problem of two hosts behind one gateway |

The harness uses the command line and `benchmark`'s own function, so it also runs release 0.4.0. Limits: a packet is up to 64 KiB, so loss and fairness are coarser than on a real link,
and the ten delay lines need about a core for 60 MB/s of small frames.

## Sites in the configuration

`cluster.toml` lists each site with its hosts. A list parallel to `worker_addresses`, like `worker_operators`, was the alternative, but coordinators, etcd members and private addresses belong to hosts.
Sites are not in the stored configuration: no share depends on them, and an operator must be able to correct an uplink. Worker indexes are assigned only by `cluster init`, so existing clusters keep their placement,
and `find_site` returns None for them. They can add the tables by hand.

**Spreading.** Dealing the workers to the groups in order of their operators balances operators, but not sites once the two overlap. Sorting by site first would break the privacy limit instead.
Both are possible at once, because workers are the edges of a bipartite graph between sites and operators, and such a graph has an edge coloring that is balanced at every vertex. While two groups differ by
two at some site or operator, their workers are paired by site and by operator, and the cycles of pairs are split alternately. If each operator is one site, no split happens, and the indexes are those of 0.4.0 (compared on 300 random inventories).

**The fault threshold** and the group size depend on each other, so S is searched upwards until it covers the largest site plus 5% of its own group size. For 300 workers at ten sites that is 23, in two groups of 150.
`plan` predicts its price with T = 15 as 35.9 instead of 31.6 kB per row and pass, 14% more. A site defaults to the operator, so inventories without sites also get the choice and the warning.

23 covers 5% of *each* group, and not every draw of 15 from all workers. [site-rates.md](site-rates.md#the-default-fault-threshold) compares it with 30.
The size must also respect the operators' limit, so 1,000 workers of ten operators form 7 groups of 142.

## Prediction

A site with m of a group's n workers sends m (n - m) / (n - 1) times a worker's bytes through its uplink, because a worker sends equally to all members. That is the roofline of this area.
For 600 million rows, 20 iterations and 300 workers at ten sites with S = 23, each site sends 41 TB without stored masks, which needs 24 Gbit/s for four hours.
Thus no scheduling meets the window on ordinary uplinks of 10 Gbit/s. Only fewer bytes per row, or stored masks, can.

## Real networks

| Network | Cause | Fix | Rejected |
|---|---|---|---|
| NAT without hairpinning | Processes dialed their own host's public address. | Each process has *routes*: its own host goes to its listen address, and its site's hosts to their `private_address`. The certificate is still checked against the public name or the identity. | Falling back after a failure, which costs a timeout of 10 s on every connection. Racing both addresses, which doubles the handshakes. |
| IPv6-only names | Everything listened on `0.0.0.0`. | A host whose address is not an IPv4 address listens on `::` for both versions. | Making `0.0.0.0` mean both, as Go does. It would repair existing bundles, but open ports past a firewall that covers only IPv4. |
| Source NAT | etcd compares a peer's certificate with the connection's source address. | That check is off. The CA is still checked. It should protect nothing, because etcd applies it only to the peer port, and the same certificate has full access to the client port. | Listing the gateway's address in the certificates: it can change, and needs a new signature. |

On release 0.4.0 in the harness, with four sites and three etcd members, a job ran on the plain network, and the cluster never became ready on each of these three.
etcd itself dials only public addresses, so two members behind one gateway are refused. They would not survive that site's loss either.

`cluster check` runs on each host with that host's certificates, and so works when nothing else does. Its first design was a complete connection, but a peer sends on a worker's *newest* connection,
so that would have taken frames from a running job. The probe ends after the TLS handshake, which the peer never registers. It pads the ClientHello to 9 kB, so a path that drops full-size packets fails it,
although a plain handshake may pass. It has since been [extended](site-status.md#cluster-check-tried-as-an-operator) to the peer's verdict on its own certificate.

Only etcd 3.4.23 has run with the check of source addresses off. Never tried: a kernel without IPv6, `measure-network` over IPv6 or NAT, and two workers on one host behind NAT.
