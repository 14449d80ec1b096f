# K585: on a drained host, the survivor of a failed upgrade never resumed its guests

**Found by** independent tests of crashes and of files, after a `drain` had failed with `busy`.

**Cause.** One flag meant drained, handing over and shutting down, and it postponed every resumption. For the same reason a drained host's stop left its earlier logs in `hosts`,
and a failed hand-over restored a drain that had been undone meanwhile.

**Fix.** `Mode` has the three apart. Each refuses wakes, but only a hand-over, a shutdown and a running drain request postpone a resumption. A guest whose drain was refused thus continues, and a later drain
sleeps its disk with every write.

**Cost.** None.

**Tests.** `survivor_of_an_upgrade_resumes_a_file_on_a_drained_host`, which fails without the fix, and `resumption_that_a_drain_postponed_follows_the_end_of_its_request`.
