# Log servers on separate machines

**Question.** On one machine, the three servers share one drive and one page cache, loopback has no delay, and a killed process loses no unsynced write.
With separate machines and drives, and 0.5 to 2 ms between zones: how far is a flush from its roofline, how many hosts do three servers carry, and does every
acknowledged flush survive a power loss of one server, of a host with a zone, and of all three zones?

The smallest fleet that answers it has a server and a host in each of three zones, and one machine for the store and the verifying client.
