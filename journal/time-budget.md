# Where the time goes at full size

**Questions that one machine cannot answer.**

1. Does the target hold all at once: 125 hosts of 800 awake disks, 500,000 flushes/s, 2 million disks, 1,000 lifetimes/s and GC, while a
   zone is lost at the peak? Where does each phase's time go? The smallest fleet is one machine for each host, since a host and its guests take about three cores,
   with enough log servers and store shards that their links are at most half full.
2. Does one host's peak of 20,000 flushes/s still collapse on separate machines, and how many hosts do three log servers carry? About 20 machines.
3. When a third of 300 hosts stop, are all disks readable within 10 s, and is no live host taken over? Three hosts share each machine of the first fleet.
