# K593: `systemctl reload` locked the user of `wake --user` out of its socket

**Found by** an independent test of the packaged units.

**Cause.** systemd applies `RuntimeDirectoryMode=0700` again before each command of the unit.

**Fix.** The mode is 0711, which the daemon sets anyway for such a user. Each file in the directory has its own mode.

**Cost.** None.

**Test.** Only the script that showed it, under systemd.
