# Deciding whether a server may be stopped

## Problem

The manual said that `/readyz` of the restarted server allows stopping the next. With one of three
servers dead for 8 to 40 s, the other two were ready, and restarting one stopped every order until
`declare-lost`. Readiness is a fact about one server; a safe stop is a fact about every group.

## Options

| Source of the answer | Result |
|---|---|
| The metadata leader's status | Not built. It comes from heartbeats, so a server that was paused a moment ago is still live in it. |
| The recovery survey alone | Not built. It has a leader confirmed by a quorum and the uncommitted memberships, but not whether a voter is draining or still rejoining, or whether the leader hears it. |
| Each server's present heartbeat report and readiness alone | Not built. A leader that was just cut off still claims its followers. |
| The survey, and then that report from every server that answered | Chosen. `internal/meta/stop_rules.go` decides without I/O. |

A healthy cluster of three answers in about 50 ms. A silent server adds the timeouts of the probe and
the survey, 4.5 s in all (`go test ./test/fault -run TestCheckStop -v`, loopback, 32 shared cores).

## Rules that are stricter than a majority

- Every remaining voter must be healthy, even in a group of five, because a restarted voter waits for all (S15).
- A stopping learner makes its group count as affected, because it may be promoted before it stops.
- A group without a leader fails the check even if the server is no member: the promise is about every shard.

## Wrong guesses

- The first version took the members from the survey and refused any difference from the later report.
  With a paused voter, its demotion (3 s) falls inside the survey's timeout, so the answer was "the leader
  is changing the members" and did not name the paused server. The members now come from the later report.
- Treating a 71cff9e server as one that does not answer looked safe. For `declare-lost` it is not: such a
  server may lead shards that the survey then shows without a leader, and an operator could declare it.
  Both commands now refuse before they survey.
- Resolving `--zone` from the servers' own answers misses a server that only the command cannot reach.
  The zones come from the directory.

## Shard IDs after an accepted loss

The metadata group may forget IDs that it gave out. Skipping the IDs that servers report misses silent
servers and splits that are still in a log. A forced recovery that may lose commits raises the term by
2^20, so a new ID is also at least the leader's term. That needs no stored state; the price is gaps in the IDs.

## The conditions at f0241de2

`check-stop` asks the servers and the shards' leaders for their present state. It exits with 0 only if:

- every shard, and the metadata group, has a leader that a quorum has just confirmed;
- each group with a replica on that server keeps a majority of its voters, also if its stopping learners were promoted, and is not changing its members;
- every other voter of those groups answers, is ready, has caught up, has no known damage and has a working link to each running voter;
- a round trip between any two remaining voters of a group takes less than 500 ms, which the command measures for about a second;
- for several servers, no decommission has voters left to move.
