# A crashed process hung while its standard error was blocked

**Found by** a review of the [fix for blocked logs](bug-blocked-log-output-stalls-cluster.md).

**Symptom.** The process neither served nor exited, so nothing restarted it.

**Cause.** The runtime stops every goroutine, and then writes the stack traces with blocking calls.

**Fix.** On Linux, a server or a gateway makes its standard error non-blocking if that is a pipe. It reopens the pipe, since other processes may share its flags. The log still waits for the reader, through the poller.

**Tried.** A socket, as under systemd, cannot be reopened. Making it non-blocking failed the writes of the processes that share it, as an independent check showed, and was undone.
Three more designs were rejected on paper. A kernel timer that kills a process which stops rearming it would also kill a paused one. A send timeout belongs to the shared socket, and applies to each of
thousands of small writes. Pointing the descriptor at the null device while the log is stalled misses a trace that fills the buffer itself. Only a second process that relays the output would work.

**Cost.** A reader that is a whole buffer behind loses those parts of the traces. A socket, a terminal and a pipe of another user can still block.

**Test.** `TestCrashedProcessExitsWhileItsLogIsBlocked`. `TestKnownBugCrashedProcessWaitsForABlockedSocket` shows the rest.
