# Sites

The product knew operators only as a privacy check. A trial as ten sites of two workers with T = S = 2 gave no wrong result, but ordinary site faults stopped the job:
one site was S workers, so the next pause left no quorum. Three kinds of real network never worked. This entry has the design of the whole area.
The first four sections describe `experiments/sites.patch`, which is **not applied**: [some of its tests](#state-of-the-patch) have not run. [The rest](#not-built) is only designed.

## Emulation

`tests/sites/` gives each host, each site's router and one core their own network namespace.

| Property | Mechanism | Rejected |
|---|---|---|
| Delay | A process per site reads the site's outgoing packets from a TUN device and writes them back after a constant time. One delay per process needs only a FIFO, so it is 50 lines of Python. | netem, which this kernel lacks. A forwarder in C that also routes and limits rates, as in the first trial: it has one host per site, and its rates are fixed at its start. |
| Uplink | A token bucket on each end of the router's link, with a queue of 100 ms. It can change during a job. | |
| Partitions, MTU black holes | nftables in the core | Rules on the host: its own `send` then fails at once, instead of timing out. |
| NAT | nftables in the router, so that several hosts share a gateway | Rules on the host, which cannot show the problem of two hosts behind one gateway |

The harness uses only the command line, so it also runs earlier releases. Limits: a packet is up to 64 KiB, so loss and fairness are coarser than on a real link, and the
delay line's packet rate was not measured. `benchmark` waits 30 s for the counters of absent workers before it seals, which lengthens a run but not its measured time.

## Sites in the configuration

`cluster.toml` lists each site with its hosts. A list parallel to `worker_addresses`, like `worker_operators`, was the alternative, but coordinators, etcd members and private addresses belong to hosts.
Sites are not in the stored configuration: no share depends on them, and an operator must be able to correct an uplink. Worker indexes are assigned only by `cluster init`, so existing clusters keep their placement,
and `find_site` returns None for them. They can add the tables by hand.

**Spreading.** Dealing the workers to the groups in order of their operators balances operators, but not sites once the two overlap. Sorting by site first would break the privacy limit instead.
Both are possible at once, because workers are the edges of a bipartite graph between sites and operators, and such a graph has an edge coloring that is balanced at every vertex. While two groups differ by
two at some site or operator, their workers are paired by site and by operator, and the cycles of pairs are split alternately. If each operator is one site, no split happens, and the indexes are those of 0.4.0 (compared on 300 random inventories).

**The fault threshold** and the group size depend on each other, so S is searched upwards until it covers the largest site plus 5% of its own group size. For 300 workers at ten sites that is 23, in two groups of 150.
`plan` predicts its price with T = 15 as 35.9 instead of 31.6 kB per row and pass, 14% more. A site defaults to the operator, so inventories without sites also get the choice and the warning.

23 covers 5% of *each* group. If 15 of all 300 workers pause at random while a site is down, a given group has more than 8 of them in about 30% of the periods, and stalls for those.
S = 30 would cover every draw. It was not chosen, because every night pays for S, and only a night without a site pays for the stalls. Measure this before the choice is final.

## Prediction

A site with m of a group's n workers sends m (n - m) / (n - 1) times a worker's bytes through its uplink, because a worker sends equally to all members. That is the roofline of this area.
For 600 million rows, 20 iterations and 300 workers at ten sites, with 30 ms and S = 23, `plan` **predicts**, without stored masks:

| Figure | Prediction |
|---|---|
| Each site sends, and receives | 41 TB, which needs 24 Gbit/s for four hours without any fault |
| The job with uplinks of 25 Gbit/s | 4.2 h; 4.7 h with 5% paused; 2.2 h with 5% paused and stored masks |
| The same with a site down and 5% paused | 11 h, from the stalls above and from the model's factor of nearly 2 for S absent workers |

Thus no scheduling meets the window on ordinary uplinks of 10 Gbit/s. Only fewer bytes per row, or stored masks, can.

## Real networks

| Network | Cause | Fix | Rejected |
|---|---|---|---|
| NAT without hairpinning | Processes dialed their own host's public address. | Each process has *routes*: its own host goes to its listen address, and its site's hosts to their `private_address`. The certificate is still checked against the public name or the identity. | Falling back after a failure, which costs a timeout of 10 s on every connection. Racing both addresses, which doubles the handshakes. |
| IPv6-only names | Everything listened on `0.0.0.0`. | A host whose address is not an IPv4 address listens on `::` for both versions. | Making `0.0.0.0` mean both, as Go does. It would repair existing bundles, but open ports past a firewall that covers only IPv4. |
| Source NAT | etcd compares a peer's certificate with the connection's source address. | That check is off. The CA is still checked. It should protect nothing, because etcd applies it only to the peer port, and the same certificate has full access to the client port. The test for that has not run. | Listing the gateway's address in the certificates: it can change, and needs a new signature. |

On release 0.4.0 in the harness, with four sites and three etcd members, a job ran on the plain network, and the cluster never became ready on each of these three.
etcd itself dials only public addresses, so two members behind one gateway are refused. They would not survive that site's loss either.

`cluster check` runs on each host with that host's certificates, and so works when nothing else does. Its first design was a complete connection, but a peer sends on a worker's *newest* connection,
so that would have taken frames from a running job. The probe ends after the TLS handshake, which the peer never registers. It pads the ClientHello to 9 kB, so a path that drops full-size packets fails it,
although a plain handshake may pass. It has since been [extended](site-status.md#cluster-check-tried-as-an-operator) to the peer's verdict on its own certificate.

## State of the patch

`git apply experiments/sites.patch` adds the code, tests, documents and changelog rows. No rate has been measured: the harness's tests have run, but `python -m tests.sites` only with `--help`.
The harness needs root and nftables, which the patch's `.ci/run` installs. Its tests are skipped otherwise.

| When | Tests, all of which passed |
|---|---|
| On the final patch | ruff and mypy; `test_layering.py`; `cluster/test_{sites,inventory}.py`; `cluster/test_preflight.py` except its test with a running cluster |
| Before the last small edits | `planning/test_{sites,timing}.py`; `cli/test_plan.py` except its local run; `simulation/test_{replacements,placement_fences}.py`; `cluster/test_{directory,etcd_election}.py`; `net/test_{tls,resolver,proxy,framing}.py`; `upgrade/test_missing_fields.py`; `known_issues/test_lookups.py` (still an expected failure) |
| On an earlier version, with real processes | `sites/test_network.py`; both tests of `sites/test_real_networks.py` (59 and 84 s on three cores); all of `cluster/test_preflight.py`; `cluster/test_etcd_members.py`; `cli/test_{deployment,measure_network,operator_guide}.py` |

The two jobs of `sites/test_real_networks.py` equaled the reference. One ran behind static and source NAT. The other had no IPv4 addresses in its inventory, and S = 2 as chosen by `cluster init`,
while a site with a coordinator and an etcd member was cut off and another worker paused.

These changed after the runs with real processes: the dialing of `measure-network`, the name of etcd's flag from 3.6 on, the omission of the local route if ports are translated, the round-trip test,
and a `cluster check` from behind source NAT in the NAT test. Only etcd 3.4.23 has run with the flag. Never tried: a kernel without IPv6, `measure-network` over IPv6 or NAT, two workers on one host behind NAT, and a check during a job.

To finish it, apply it, delete it, and run `tests/{sites,cluster,cli,upgrade,metadata,coordinator,unattended,client,net}` and `privacy/test_plaintext.py`, and then the whole suite. Then take the first rates, and compare them with `plan`:

```sh
python -m tests.sites --fault none --fault paused --fault site-down --fault site-down-paused --fault slow-site
```

## Not built

In this order. Every step should be measured with `python -m tests.sites`. The mechanisms are proposals, and none has been tried.

1. **Send nothing to workers that are known to be down.** With S > T, only T absent followers get seeds, and the others get full shares that wait in queues. The leader should skip a follower that has no connection
   or is unresponsive in the plan, which leaves the run for it as if it had lagged. That only removes messages, so the rank tests need no new case, but the slice histories and corruption tests need S > T in every scenario.
   Then separate `down_counts` from `PAUSE_SLOWDOWN` in `planning/timing.py`, and refit both.
2. **Keep the rate with little slack.** With S absent, each step waits for the slowest of all remaining workers. More slices in flight hide that wait, at the price of memory.
   Targets over the rate without faults: 0.9 with 5% paused, 0.75 with S paused in one group, 0.8 with a site down and 5% paused, 0.85 with one site at a tenth of its uplink.
3. **Leaders by site.** The coordinator charges a slice to its leader. It should also charge the leader's site, whose capacity is the lower of its configured uplink and its measured rate, and pick the earliest finish of both.
   A slow site then leads nothing, and follows in as many runs as it can. `limit_machine` must then stop pacing all workers by the slowest site.
4. **Latency.** At 80 ms, `job create` took 26 s, a first `job status` 28 s and a small upload 50 s in the first trial; the targets are 3, 2 and 15 s. Count the sequential etcd requests of each in the simulation first.
   The suspected cause is consecutive majority reads under the view's lock. One transaction can read all ranges at one revision, and concurrent callers can share the next refresh. k-means++ and reseeding need half their hops.
5. **Status by site** is [built](site-status.md).
6. **Repair by site.** One repair costs about as much for one target as for several, so a returning worker should wait briefly for the rest of its site, and all should share one repair. Cap it at a tenth of the site's uplink while a job runs.
7. **Two runs on separate machines:** one group of 150 at ten sites through 20 iterations while a site is lost, wiped and repaired; and 1,000 workers.

Smaller gaps: `choose_groups` ignores the operators' limit, so 1,000 workers of ten operators need `--group-size 150`.
The harness's faults start before the job; `SiteNetwork` can change during one, but the command has no option for that.
