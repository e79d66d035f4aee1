# Masks for a job that does not exist yet

## Problem

Behind ten uplinks of 10 Gbit/s, the main job's leader masks take 11.6 to 11.9 h of a full link (counted). The shipped timer creates the job 7 h before its cutoff.
With that time a job chose value masks, for which the queueing model predicts 4.7 h after the cutoff. Yet the uplinks are idle from the end of one job to the creation of the next: 13 h a day.

## Options

| Option | Verdict |
|---|---|
| Move the timer from 18:00 to 09:00 | Tried on paper first, and it breaks three things. A bank's unit may restart until 11:59, and would upload the old export to the new job. `download nightly` would mean the open job from 09:00. The check for an unchanged export skips a job that failed within 12 h before the creation, which would then be every failed night. |
| A job that opens later than it is created | Avoids those, with a new state in the record, the names and the clients. Every operator would still have to edit a timer, and a warm start needs its source at the creation. |
| A shorter preparation | Half of it is the adders, and 7 h would need 40% less. |
| **Prepare under the id of the previous job** | Chosen. A mask depends only on its format and on the group, so the next job of that name can take it. No record, unit or client changes. The preparation has 20 h. |

## Rules

- Only a job that has succeeded, with a name, a cutoff and an `expected_row_count`, has a successor. One named job alone must not cause 500 TB of traffic.
  So a chain has complete masks from its second night if `expected_row_count` is given, and otherwise from its third.
- The preparation starts early only if it takes more than half the time for which that job was open. So small jobs, and clusters without listed uplinks, behave as before.
  It also keeps the early masks from jobs whose format follows their row count: a large job's format follows from the workers' memory.
- The successor's choice between value and leader masks counts the time that has been spent already.
- Every coordinator derives all this from the job records and the inventories, so a failover loses nothing. Single use never depended on the job: the workers enforce it by name.
- Masks without a successor are deleted 24 h after the previous cutoff. A weekly job therefore wastes one preparation, and should be created a day ahead.

A failed night has no successor, so the next one has only its own open time. Deleting the previous job deletes the masks that are named after it.

## Evidence

`tests/masks/test_next_jobs.py` runs three nights in the simulation, with the monitor for single use, and also a coordinator's restart, a cancelled night, another format, expiry and deletion.
On six real workers, three nights through the command line were verified, and the second and third had a coverage of 100% at their creation.
Nothing ran for hours or at full size.

## A wrong guess

A preparation under pauses of 30 s was repeated once. I suspected that the inventories lag behind the workers' reports, and waited for them, without effect.
The first 3 s of a pause had counted towards the stall timeout of 8 s, and the rest towards that of 60 s. So a preparation gave up on a paused leader after as little as 26 s, instead of 45.
