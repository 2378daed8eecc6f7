# No test covered an oversized Raft message for an older peer

A review of the transport's tests found the gap. A peer below version 3 closes the connection on a message above 64 MiB, so the sender
drops it. The code was right. `TestOversizedRaftMessageForAnOlderPeerIsDropped` fails without the size check in `writeFrames`.
