"""Slices: independent parts of a batch, each evaluated through one leader at its own pace (journal/slices.md).

Theory of operation
-------------------
All slices of a batch run the same `SliceProgram`, a sequence of local operations and *exchanges*. In an exchange every
worker sends the leader its shares under a pad. The leader decodes any Q replies, maps the slots, and deals the result.
It gives the T shares that it may choose, as seeds, to the workers whose replies it lacks. A worker that was paused thus
has nothing to receive, and a leader that is paused delays only its own slices.

Pads are dealt in *epochs*. An epoch gives every worker the pads for one *run*: one execution of one slice under its
leadership. The arbiter opens epochs, assigns slices to leaders that have capacity, starts further runs of the slices
that are late, and finally selects one run per slice.

| Module | Content |
|---|---|
| `program` | The plan of a slice: its inputs, operations and exchanges |
| `primitives` | Reshares, openings and circuits as exchanges |
| `messages` | Frames between leaders and followers, reports and decisions |
| `wire_format` | The packing of F_p elements in those frames |
| `pads` | The layout of an epoch's pads, and each leader's combination of them |
| `anchors` | The dealing and the check of an epoch |
| `leader`, `follower` | One run from either side, as state machines without I/O |
| `standby` | A leader that withholds the frames of surplus followers |
| `retention` | The values that only a leader holds |
| `agreement` | The arbiter's state machine |
| `leader_runs` | Its variants for leader masks |
| `runner` | Connects the state machines to a worker's session |
| `estimates` | Predicted messages and memory |
"""
