# K211: the simulator took a refused sleep for a failed one

Found by simulator seed 41000382 on 08470e3. The product was right.

**Cause.** A repeated sleep must report the result of the sleep that closed the guest's socket. The observer applied that rule
to a delayed request for the host's previous process, which the host refuses before it runs anything.

**Fix.** Such a refusal is not checked against a socket that was closed before it arrived. The sleep that closed the socket is
checked as before, and so is any socket that the refused request closes. A handler's error with the same text is no refusal: its response
has the header that the binding check adds.

**Test.** That seed fails on 08470e3 and passes with this change alone.
