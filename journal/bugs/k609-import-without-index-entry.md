# K609: the simulator saw an import exceed a quota

**Found by** a run of 28,000 new seeds of 0.5.0's simulator, in seed 9104067: with a limit of three disks, the final check could begin one import more than it expected.

**Cause.** The checker was wrong. In the trace, a host crashes at the moment that the head of its import lands, before it writes the index entry. The checker counted that head, and the count of the heads, which lists
the index, did not. It is no import: `begin_import` returns only after the entry, so it has no id that takes data, and nothing can finish it. While its request runs, a permit covers it. The account had two disks
and the new import, which is within the limit.

**Fix.** The checker counts an import from its index entry on, and now also checks the limit when such an entry is written.

**Cost.** None.

**Test.** The seed fails on 0.5.0, and passes there with the same change of the checker. This release's seeds differ.
