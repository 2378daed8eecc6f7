# The cluster version

## Problem

Fast commit adds log entries and commands that 71cff9e misreads: it ignores a lock's extra fields, and drops the commands
after an unknown one. They may start only when no such server can take part any more. Later features also need every
gateway to be new, and gateways do not register. 71cff9e has no notion of a version, and cannot be changed.

## Who decides

| Option | Result |
|---|---|
| Each metadata replica raises the version when it applies the last node's registration | Rejected. A 71cff9e follower drops `nodeRecord.Version` from its state and its snapshots, so after their upgrade the replicas disagree on the nodes, and would disagree on the version. |
| An operator's `upgrade finalize` | Rejected. It allows a downgrade until then, but the directory's format has ruled that out at the first start. It is one more step to forget. |
| **The leader decides, and logs an unconditional maximum** | Chosen. A leader that has lost a node's version takes it for 1, and the node's next heartbeat registers it again. Lost fields only delay the upgrade. |

The leader counts registrations that it has proposed and not applied, and refuses older heartbeats from its proposal on.
A dead server counts, since it may return with its replicas. A decommissioned one stops counting once it is in no group.

Versions travel in the leader hint of every metadata reply and merge by maximum. That needed no new message, and a gateway has the version
before the routes of the same reply. Each server writes them to `identity.json`, so a restart does not lower them. Its heartbeat
returns them to the leader, which repairs a metadata group that has lost the entry under `--accept-loss`.

## Refusing old binaries

The plan was to refuse only the registration, and to rely on the directory's format for the rest. That misses a machine that is
rolled back to an image: it has the old binary, a version 1 directory and the identity of a registered member, and its Raft groups would
take it back without asking the metadata group. So the transport refuses it.

| Option | Result |
|---|---|
| An error in the heartbeat's reply | 71cff9e discards it without a log line. Kept for later binaries, which exit with it. |
| Closing a connection whose first frame is no incarnation | Works, but 71cff9e logs that only at debug level. |
| A longer incarnation frame with the version | Builds between 71cff9e and this one refuse any other length. The version got its own control frame, which all of them ignore. |
| **The hello's protocol version becomes the version that the sender requires** | Chosen. 71cff9e ends the connection itself and warns `it has protocol version 2, expected 1`. |

The acceptor now reads the dialer's hello before it sends its own, because servers and gateways have different minimums. That adds no
round trip: the dialer's hello follows the last packet of TCP's handshake. Connections that are already open are checked at each frame, with two atomic loads.
71cff9e cannot be made to exit; it stays unready.

## Gateways

The first idea was that each server reports its old connections. That is not needed: every gateway asks the metadata leader for the directory once a
second, so the leader sees all of them. Refusing at the first moment without one would lock out a gateway that only restarts, so the leader waits
for `--dead-node-delay`, counted from the start of its own observation. Whether each server has recorded the refusal is kept only in the leader's
sessions; the next leader hears it again within a heartbeat.

## Checks

`internal/node/upgrade_test.go` simulates the stages with dead, decommissioned, replaced and empty servers. `test/fault/upgrade_test.go` runs a
build of 71cff9e under recorded traffic, in both orders, and then the rolled-back machine, the empty disk and the old gateway.
