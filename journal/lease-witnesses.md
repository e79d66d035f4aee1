# Keeping a lease behind full uplinks

## Problem

A job fills the sites' uplinks, and etcd's messages wait in the same queues. With seven sites at 20 Mbit/s and queues of 1 s, the coordinators' records expired 17 times in 200 s.
The group's lease moved 6 times, each move ended all attempts, and no batch was stored. A log of the renewals in the same set-up showed ten gaps of 10 to 18.5 s between two answers.

## Options

| Option | Verdict |
|---|---|
| A lease of 30 s or more | Not built. Every crash and every pause would stop a job for that long. |
| A lifetime that follows the measured renewals | Not built. The queues fill within seconds of a job's start, and the first gap was already 18 s. |
| Overlapping renewals | Not built. The longest gaps hit all three coordinators at once, so the store itself did not answer. |
| A priority for etcd's packets | Not ours to set: the queue is in the site's router. |
| The workers say whether the owner is alive | Chosen. |

Each second, a coordinator that holds a lease sends a `KeepAlive` to the workers that it hears. A worker's heartbeats name the coordinators whose latest one is under 4 s old.
The lease of a coordinator without a record is taken only if at most S members of each group name it. These messages share the queues too, but they are one-way, need no
majority and no leader, and any S + 1 connections suffice. Safety still comes only from the lease's revision.

An owner that reaches its workers but not the store must lose its leases. It stops sending once no renewal has [succeeded](bugs/slow-store-link-prevents-failover.md) for 40 s. I first chose 20 s, which the measured gaps almost reached.

## Cost

The seconds until another coordinator has the group, in the simulation, one run each. They depend on the time since the last renewal.

| The owner | Before | After |
|---|---|---|
| Is paused | 4.2 | 5.0 |
| Is cut off, with one of its workers | 4.1 | 5.0 |
| Is cut off from the store alone | 4.1 | 44 |

A killed owner's connections close, so its takeover waits only for its record. Every worker receives one more small message per second from each owner.

## Result

In two runs of the same set-up the records expired 12 times each, no lease moved, and the first batch was stored after 146 and 155 s. The first run had the limit of 20 s.
A lease still moves at once if its owner's record says that it hears fewer than Q workers; neither run reached that state. While a record is missing, the status lacks that coordinator's reasons for a pause.
