# A server exits while a new log file would work

**Found by** `TestSeeds`, seed 50003060 at 20db9761, the only failure of 10,000 from 50000000.

**Symptom.** A fault had made every existing segment file unwritable. The log moved to a new file, and 25 s later needed another. The server then exited with
`every write of the raft log ... has failed for 10s`. No order was lost.

**Cause.** After a failed round the log took the next free file that had not failed yet, and created a file only when none was left. It had about 100 free files and tried one
every 100 ms, which outlasted the timeout.

**Fix.** From the third failed round on, every other round creates a file. A segment's start then waits for at most three unwritable files, however many are free.
The rounds between them still try a free file, since the disk may be full. With that change the seed passes at the same commit.

**Test.** `TestManyUnwritableFreeFilesDelayNoNewFile` in `internal/disk/raftlog`.
