# Bounds on the health monitor's work

**Problem.** When a zone of a wide cluster resumed after a pause, the monitor stopped the cluster: its work grew with the number of suspects times the
number of observers, and Raft and the metadata group waited for its mutex.

| Work in one tick | Before | Now |
|---|---|---|
| Classifications | One for each changed report, under the monitor's mutex | At most three, on a copy of the reports. Readers get an immutable view. |
| A gateway's probes of doubtful servers | One each | At most 25, in rotation |
| Probes through a relay | One for each reported suspect | At most 4 for links whose relay answers, and 4 for the others |

The first two changed reports of a tick are still classified at once, so a small cluster reacts as fast as before. Suspects behind a bad link have their own
turns. With one rotation, a silent zone of 330 servers would give a broken link beside it one turn in 8 s, and its relay needs three.

**Still open.** One classification takes 15 ms at 990 servers, on the monitor's own loop. A gateway's changed report still goes to every server, at most twice a
second. Every probed server samples its CPU 40 times a second. None of this has been profiled at 1,000 processes, or repeated on separate machines.
