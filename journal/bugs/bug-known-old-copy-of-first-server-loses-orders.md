# A copy from before the cluster grew led by itself, and lost the orders that it confirmed

**Found by** a review of the journal, and reproduced by an independent test of membership changes.

**Symptom.** A cluster had grown from one server to three. The first restarted on a copy from before that, 6 s before the others. It answered `NOT_FOUND` for
confirmed orders, and confirmed ten more, which the remedy for `HISTORY_DIVERGED` then discarded.

**Cause.** A sole voter had no member to ask, so it waited 2 s and led. A timeout counted as a confirmation.

**Fix.** A sole voter stays out of Raft until every other server in its `--join` has answered a survey (`AWAITING_SEEDS`). If one knows a later membership of any group whose
only voter is on this disk, the disk is an old copy, and none of its sole voters leads. The check covers all groups, because the metadata group may have moved to servers outside `--join`.
A server without an ID counts as an answer, or a cluster could not grow. The 2 s remain only for members that `--join` omits.

**What remains.** A `--join` without another server cannot be detected: the disk equals that of a cluster which never grew. `docs/guarantees.md` lists it.

**Tests.** `sole_voter_test.go` in `internal/serving/node`.

**Cost.** A cluster of one server no longer starts while another address in its `--join` is silent or belongs to another cluster.
