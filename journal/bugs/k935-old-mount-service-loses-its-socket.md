# K935: with a mount service of 0.5.0, a deleted `socket-dir` and a crash still stranded open files

Partly fixed. **Found by** an independent test of the fix of K586.

**Cause.** That fix is in the service, and one of 0.5.0 outlives an upgrade for as long as it has a file. The daemon started a second service, which held nothing.

**Fix.** The restoration of a file passes its connection to the service that listens now.

**Open.** Nothing can reach the old service, and none of its requests would make it give a file up without unmounting it. By its code, it unmounts the file 10 minutes after the daemon's next restart or upgrade. Open descriptors continue.

**Cost.** One request to the service for each repeated wake of a file.

**Test.** Only the finder's script, with a build of 0.5.0.
