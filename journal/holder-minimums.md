# Minimum holder counts and a holder's own minimums

## Problem

`required_holders` made one late bank of 40 fail the night until an operator acted. Without it, the operator alone could start a
job with two banks and `minimum_release_size = 1`, in which each computes rows of the other.

## Options for a holder's minimum that the job does not meet

These were compared by reasoning; nothing was measured.

| Option | Result |
|---|---|
| The client refuses any job whose own `minimum_holder_count` is lower | Needs nothing from the service, but a bank that asks for 38 never joins a job of at least 36, even when all 40 upload. |
| The job cannot start | One bank's profile, or a typing error in it, fails every night. After the cutoff nobody can withdraw its upload. |
| Always remove that holder's uploads | An early `job seal` would irreversibly drop a bank whose minimum the next upload meets. |
| **Remove them at the cutoff. Refuse `job seal` unless `--without` names the holder.** | Chosen. |

Removing one holder can break another's minimum, so the seal computes a fixed point. A property test compares it with all subsets.
Nothing is removed unless the remaining holders suffice.

The release size is known at creation, so it is checked before the first share. Its default depends on the holder count, being 1 for
a single holder, so the seal checks it again.

## Details that mattered

- The minimums are stored in the manifest, because the holder is offline at the seal and the workers' copies restore it after a loss of the metadata.
- All uploads of one holder to a job must have the same minimums. With the maximum over its uploads instead, a late validation
  could exclude a holder that a successful seal had counted. A repeated upload with new minimums is refused: its receipt would suggest that they apply.
- An exclusion is a withdrawal, which already deletes shares and survives recovery. A holder can have more uploads than one transaction has
  operations, so the job is closed first, as for pending validations, and sealed after the last removal.
- `reference` and `simulate` ignore `minimum_holder_count`. It never changes a result, and a bank tries the consortium's job file on its own rows.
