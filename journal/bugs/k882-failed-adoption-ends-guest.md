# K882: a temporary failure to serve a disk in an upgrade ended its guest

**Found by** looking for other instances of K581.

**Cause.** A successor that could not bind a moved socket put the disk to sleep, which removes its journal.

**Fix.** It suspends the disk, as a resumption does, and resumes it after the transfer. A socket's guest reconnects, and a file's waits.

**Cost.** None.

**Test.** `guest_whose_adoption_cannot_bind_its_socket_is_resumed`. It fails without the fix.
