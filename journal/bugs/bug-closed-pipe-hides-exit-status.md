# A write into a closed pipe ended with SIGPIPE

**Found by** an independent check of the clients.

**Symptom.** `order place` committed, and its process ended with a signal instead of status 3.

**Cause.** The runtime ends a process that writes to a standard output without a reader.

**Fix.** A command ignores SIGPIPE before it prints the result of a write.

**Cost.** None. Reads and exports still end quietly.

**Test.** `TestWriteIntoAClosedPipeExitsAsUnknown`.
