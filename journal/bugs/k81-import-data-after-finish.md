# An import acknowledged data after its `finish`

Found by an independent test of suspected bugs. A `finish` timed out or was abandoned, a later upload succeeded, and the
repeated `finish` succeeded without that data.

## Cause

The swap of the first `finish` had landed, or landed later. The import knew only the head before it.

## Fix

Once `finish` has begun its swap, the import refuses data with `conflict`. It can still be finished or cancelled. There is
no cost.

## Tests

`transfer_limits::import_refuses_data_after_a_finish_whose_outcome_is_unknown`.
