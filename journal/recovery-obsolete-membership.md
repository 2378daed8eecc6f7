# An erased disk and an old copy revive an obsolete membership

## Problem

The independent check got wrong answers in 6 of 52 runs of one case (recovery-check.md, finding 2). Server A was paused, and the shards moved
to two new servers. B was decommissioned, erased and started while the new servers were down, so it could not join. C started on an old copy.
The three forced their former membership, and committed orders were answered "aborted".

S27 skips the survey of every server if the lost voter's disk has not joined, because that disk is then R1's one faulty disk. But no operator
takes a decommissioned disk for a faulty one. Its tombstones were all that contradicted A.

## Options

| Option | Verdict |
|---|---|
| Always survey every server | A dead, demoted third voter would block the recovery from one replaced disk. It would not even help: the obsolete metadata group lists only A, B and C, and all of them answer. |
| Skip the survey only if a survivor has not restarted, since an old copy needs a restart | A power loss and one replaced disk would need an operator. |
| `decommission` waits until every other server has stored the newer memberships | Chosen. It removes the cause: no server depends on the tombstones any more. |
| The same, from the heartbeats' reports | A report can be 3.5 s old, and says nothing about what is synced. The command surveys the servers itself, and each syncs first. |
| Wait only for the former members of B's groups | Nothing records past members. So any server that is down delays the command, until it returns or is decommissioned too. |
| The empty server reports `--join`, and an address that no membership lists must answer | Chosen too, for a disk that is erased early. Alone it depends on how `--join` is kept. |
| Compare `--join` with the list that each disk recorded when it joined | It would tolerate a stale entry, but protect nothing if `--join` has always listed the future servers. |

The second rule costs a wait if `--join` has a stale entry, or another spelling of a dead server, while the metadata group has no leader.
`declare-lost` accepts that address, although no identity is known there.

## Results

- With only the `--join` rule, the check's case passed 64 of 64 runs, with 832,729 calls. With both rules that case stops at `decommission`, which
  now waits for the paused server.
- `internal/node/obsolete_membership_test.go` has the case for each rule alone. Without the `--join` rule its test fails on the first seed.
- The model's `decommission` cases do not count the erased disk as faulty. Without the wait, 17 steps violate R1.
- The `--join` rule is not in the model, because it is no guarantee. If A has seen a new server as a learner, that address is listed and need not answer.

docs/recovery.md states the case that remains, and why no protocol can detect it.
