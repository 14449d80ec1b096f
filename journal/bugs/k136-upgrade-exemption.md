# K136: the campaign allowed any generation long after an upgrade

Found by a review of the checks. A hand-over publishes completed writes without a flush, so the check allows a cut there.

**Cause.** The record had only the start of an upgrade. The exemption lasted until the host's next fault, or for ever.

**Fix.** The record has the times of the start and the end. Only an upgrade whose machine is lost has no end. Records of
earlier builds lack these entries, so a repeated check allows their upgrades no cut.

**Test.** `accepts_a_generation_between_two_writes_only_during_an_upgrade`.
