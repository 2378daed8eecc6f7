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
| **The hello's protocol version becomes the version that the sender requires** | Chosen. 71cff9e ends the connection itself and warns `it has protocol version 2, expected 1`. |

The acceptor now reads the dialer's hello before it sends its own, because servers and gateways have different minimums. That adds no
round trip: the dialer's hello follows the last packet of TCP's handshake. Connections that are already open are checked at each frame, with two atomic loads.
71cff9e cannot be made to exit; it stays unready.

A peer's own version first had a control frame of its own, after the handshake, to spare the unreleased builds that accept only an 8-byte
incarnation. That was a race. An acceptor sends nothing until it has verified the dialer, and if the cluster version rose meanwhile, the dialer took
it for version 1, warned and dropped the connection. Three of 24 servers did so right after `init`. The version is now part of the incarnation
frame, so it is known when the handshake ends (`TestMinVersionSparesAPeerThatIsStillVerifyingTheDialer`).

## Gateways

The first idea was that each server reports its old connections. That is not needed: every gateway asks the metadata leader for the directory once a
second, so the leader sees all of them. Refusing at the first moment without one would lock out a gateway that only restarts, so the leader waits
for `--dead-node-delay`, counted from the start of its own observation. Whether each server has recorded the refusal is kept only in the leader's
sessions; the next leader hears it again within a heartbeat.

## Checks

| Test | What it shows |
|---|---|
| `internal/node/upgrade_test.go` | The stages, with dead, decommissioned, replaced and empty servers |
| `TestRollingUpgrade`, `TestRollingUpgradeOfServersBeforeGateways` | A build of 71cff9e is upgraded under recorded traffic, in both orders. No order fails; none commits fast before the last server, and they do afterwards. A rolled-back machine, an empty disk and an old gateway are refused. |
| `TestReleasedGatewayMeetsFastLocks` | Servers of 71cff9e are killed while a fifth of the attempts are abandoned, and restarted with the new binary. Then an old gateway serves beside a new one that abandons fast attempts. |
| `TestBackupOfReleasedClusterRestores`, `test/format` | Backups and directories of version 1 open whole, with live locks. |
| `test/sim/upgrade_test.go` | A quarter of the seeds start at version 1, and restart each server with version 2 during the faults. |

A simulated process of version 1 is the present code. A server only reports that version. A gateway also makes no fast attempt or check, and its
reads lose their `push_ts`, so S18's start floor is all that protects them. A run fails if a command of version 2 is sent while a member of any group
has version 1, or if the cluster does not reach version 2 in the end. The simulated network refuses no version; only the real processes test that.

In ten runs of 100 seeds, 12 to 19 seeds of each used version 2 before their faults ended, and old gateways then sent 514 to 1,671 reads.
No seed has failed for the upgrade itself. Its restarts did expose a fault in `declare-lost`, which waited for the very server that it named: the first survey
resolved the address to an identity, and the second, which covers only the groups without a leader, took it for an unknown `--join` address of an erased server.
