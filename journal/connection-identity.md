# Who is at the other end of a connection

## Problem

At 71cff9e both ends sent their address in a hello, and neither checked the other's.

- The dialer ignored the acceptor's address. After a full stop, with `db2` at `db1`'s former IP address
  and the names updated 3 s late, connections for `db1` reached `db2` and stayed. 0 of 30 orders
  committed 45 s after the names were right.
- The acceptor believed the dialer, and closed its earlier connection from that address. A second process
  with a running server's `--advertise` displaced that server, and on an empty directory passed for its
  replaced disk.

The fix had to keep the hello's bytes, since 71cff9e refuses any other version or flag. It also had to
keep seeds that are not advertised addresses: `localhost:7402`, or one name for all servers.

## The dialer

It closes a connection whose acceptor names another address. The next message resolves the name again.

| Option for seeds | Result |
|---|---|
| Exempt the addresses in `--join` | Wrong: `db1` is usually both a seed and a member, which is the failing case. |
| Exempt the metadata channel | Wrong: heartbeats would stick to the wrong server, and it would acknowledge another's `declare-lost`. |
| Keep a connection under the seed's name | An acceptor keeps one connection per process, so the seed's and the real one close each other. 71cff9e does that. |
| **Mark the message** (`SendToSeed`) | Chosen. The dial learns the advertised address, and the message goes there. Only `Locate` and `Probe` use it. |

The learned address is kept for 1 s. Without that, each process that searches for a leader would dial a
shared name at the redial rate (calculation: 10 TLS handshakes a second each, 10,000 at 1,000 nodes).

The first idea was to read the acceptor's hello before sending ours, so that a wrong dial is invisible.
A proxy that routes by the dialer's hello would deadlock, and so would a plaintext dialer at a TLS port.
Instead a connection takes effect at its first frame, which the dialer sends only after the check.

## The acceptor

An address belongs to the process that dialing it reaches. Each process has a random incarnation, sent as
a first frame on a channel that 71cff9e ignores. The acceptor announces it with the hello's bulk flag,
which 71cff9e neither sets nor reads in that direction.

| Option | Result |
|---|---|
| The incumbent wins while its connection is open | After a power loss that connection stays open until TCP gives up, which delays a real restart. |
| A server speaks only once it has dialed itself | A server behind NAT never could. A cloned machine that resolves its own name to itself passes. |
| The server asks a seed to dial it | Needs a fallback when no seed can, and a duplicate would take the fallback too. |
| **The acceptor dials back** | Chosen. One more handshake per peer and restart, none if it has already dialed that incarnation. |

Only the chosen options were built; the others failed on paper.

Another incarnation at the address is proof, and the dialer is told to exit. Silence is not: with the
owner paused the dialer is neither admitted nor told, and its connection's end is not reported as the
owner's disconnect. A refusal from another cluster is ignored, since two clusters may use the same short
names, and one stale name would then stop a healthy server.

Each server also dials itself, in the background. That finds a duplicate of a one-server cluster, and
protects 71cff9e peers: until it ends, the server dials only peers that verify. What remains: a duplicate
that cannot see the owner from its own machine still disturbs 71cff9e peers.

Real processes with TLS, in private network and mount namespaces, one run each on a busy 32-vCPU machine:

| Case | Result |
|---|---|
| The reused IP address | 30 of 30 orders commit |
| Restart of a server that cannot resolve its own name | Ready after 0.12 s; 1.5 s on an empty disk |
| Duplicate that resolves the name to itself, or not at all | Exits with the reason after 0.12 s |

## Found on the way

- A directory that was copied before it joined, as in a machine image, gave two addresses one node ID,
  by which replicas find themselves in a descriptor. It now draws a new ID at a new address.
- A survey took `db2`'s answer under a stale name for `db1`'s, so `declare-lost db1` was refused.
- A gateway kept its connection to another cluster's server of the same name. That now ends after 1 s.

Removing any one of the dialer's check, the acceptor's check, the wait before 71cff9e peers and the
survey's correction fails a test.

## Addresses at f0241de2

A server's IP address may change if `--advertise` is a name. Every connection checks that it has reached the server that advertises
that name, and otherwise resolves it again. A slow nameserver delays a new connection, and fails none.

An entry of `--join` may be any name of one or several servers, whose advertised addresses must be reachable too. Each of its IP addresses
counts as one server, and a name that has not resolved for 5 s as a silent one.

A server accepts a peer only once dialing the peer's `--advertise` has reached that very process. It need not reach itself, as behind NAT.
So a restarted server or a replaced disk joins at once, and a second process with a running server's address exits without disturbing it.
If that server is paused, the second process stays unready until it resumes.
