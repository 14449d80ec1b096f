# K820: GC's requests for a disk grow with the square of its undeletes

Open. An independent test of GC's fixes found this regression. After 80 undeletes, a purge freed its packs after over a minute; 0.5.0 took 3 s.

**Cause.** `find_owning_head` follows the redirects from each key that the disk has had to their end, one GET at a time.

**Lead.** Remember the keys that a walk has visited.

**Test.** `tests/reproductions/k820_undeletes_make_gc_quadratic.py`.
