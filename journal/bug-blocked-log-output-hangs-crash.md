# A crashed process hung while its standard error was blocked

**Found by** a review of the [fix for blocked logs](bug-blocked-log-output-stalls-cluster.md).

**Symptom.** The process neither served nor exited, so nothing restarted it.

**Cause.** The runtime stops every goroutine, and then writes the stack traces with blocking calls.

**Fix.** On Linux, a server or a gateway makes its standard error non-blocking if that is a pipe or a socket. It reopens a pipe, since other processes may share its flags. The log still waits for the reader, through the poller.

**Cost.** A reader that is a whole buffer behind loses those parts of the traces. A terminal, and a pipe of another user, which cannot be reopened, can still block.

**Test.** `TestCrashedProcessExitsWhileItsLogIsBlocked`.
