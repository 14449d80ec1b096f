# The loss of a zone at the peak

**Questions that one machine cannot answer.** It has a tenth of the cores that the hosts need, and no network.

1. Which rows of [the earlier tables](time-budget.md) still miss at dfededc3, whose recovery has a priority that never ran at full size? What do the slowest flushes wait for?
2. Do the changes below close those gaps at full size, with all data verified on other hosts?

The smallest fleet that answers them is that of the earlier tables. Nine machines first check the scripts.
