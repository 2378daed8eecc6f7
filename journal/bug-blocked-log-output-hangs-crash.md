# A crashed process hung while its standard error was blocked

**Found by** a review of the [fix for blocked logs](bug-blocked-log-output-stalls-cluster.md).

**Symptom.** The process neither served nor exited, so nothing restarted it.

**Cause.** The runtime stops every goroutine, and then writes the stack traces with blocking calls.

**Fix.** On Linux, a server or a gateway makes its standard error non-blocking if that is a pipe. It reopens the pipe, since other processes may share its flags. The log still waits for the reader, through the poller.

**Tried.** A socket, as under systemd, cannot be reopened. Making it non-blocking failed the writes of the processes that share it, as an independent check showed, and was undone.

**Cost.** A reader that is a whole buffer behind loses those parts of the traces. A socket, a terminal and a pipe of another user can still block.

**Test.** `TestCrashedProcessExitsWhileItsLogIsBlocked`. `TestKnownBugCrashedProcessWaitsForABlockedSocket` shows the rest.
