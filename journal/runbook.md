# Codes for the operator's messages

**Problem.** `/readyz` and `status` sent operators to a page on histories and to a list of 18 waits. Both were ordered by the protocol's rules, few cases had an
action, and nothing led from a message to its case.

## Decision

A message starts with `[CODE]`. The 46 codes of the servers and gateways are constants of `base/runbook`, and the status page has three of its own.
[docs/runbook.md](../docs/runbook.md) has an entry for each. Tests fail if a code lacks a complete entry, if an entry lacks its code, or if no message uses a code.
The tests of `node` also require a code on every readiness error that they see.

| Option | Why not |
|---|---|
| A typed error from every readiness check | A message can have two causes, such as a rejected certificate and the wait that follows from it. `check-stop`, heartbeats and `GetStatus` would each need a new field. |
| A field in `GetStatusResponse` | The page and plain `curl` would not show it. `status --json` has `problems`, which it takes from the prefix. |
| A code for each place in the source | Several places need the same action. Four of them give `NO_METADATA_LEADER`. |

## Trial on real processes

Three servers and a gateway, following only the entries: `NO_CLUSTER_ID`, `NODE_DOWN`, `VOTER_DEMOTED`, `AWAITING_VOTERS` (a second failure, and a power loss),
`CLUSTER_UNREACHABLE`, `NO_METADATA_LEADER`, `HISTORY_DIVERGED`, `VOTERS_LOST`, `NOT_JOINED`, `MAJORITY_MISSING`, `CLUSTER_REPLACED` and `SHUTTING_DOWN`.
Each action led to a balanced cluster, and the last audit was consistent.

One check was wrong. It said that the other servers name a diverged one. With a lower epoch only that server reports it, and the others are ready.
`status` then shows only `AWAITING_VOTERS`, whose entry leads to that server's `/readyz`.

## Changed tests

Those that compare a whole message now expect its code: two of `gateway/status`, three of `gateway` and one of `server`.
