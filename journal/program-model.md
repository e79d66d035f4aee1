# Programs of typed sharings

## Problem

An operation was written four times. Its constructor reserved pads and steps, `run` had to repeat that order, `record_messages` restated its
sends for the cost, and the prediction rebuilt the tasks. Shares were bare arrays, with degree and axes only in docstrings. The arbiter, the messages and the
session knew about pivots. Checks, validation, triple products and masks were all about to be added on top of that.

## Options

| Option | Verdict |
|---|---|
| Run the coroutine once against a recording session, with empty arrays | One definition, but every kernel must cope with fake arrays, and a branch on a message silently changes the reservation. Not built. |
| Reserve lazily, with a deal per stage | More agreements, each of which a pause can block. Not built. |
| **Functions over symbolic sharings, which append operations to a list** | Built |

## What it gave

- `lloyd/` reads as arithmetic: `reshare((centers * centers).sum(axis=1))`. Shapes come from running the numpy expression on arrays of a zero-byte dtype, which costs nothing even at 256 million elements.
- A degree above the product degree, mixed fields, and an opening of a product fail when the program is built (`tests/lloyd/test_program.py`).
- The executor knows each value's last use and which values feed a product, so freeing memory and the checksums of `answer-checks.md` are written once.
- The predicted cost of the main job did not change beyond the checks, and the planner builds the same programs as the workers.

## What went wrong

- The first version made the receiving group of a transfer wait for the sender's objects. No in-memory test ran a transfer through `build_program`, so it reached the main branch and stalled every job with two groups.
- Message decoders need a union of the concrete report types. It lives in `mpc/agreements.py`, so a new agreement touches that one file. A registry filled by imports would have touched none, but hides which types are on the wire.

`program-model-review.md` has the independent trial of a second conversion.
