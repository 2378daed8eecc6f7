# After a zone outage, three of five metadata voters were in one zone

**Found by** an independent check on 87 servers, once, after every server was ready again.

**Cause.** That run was not reproduced. In ten simulated outages of 87 servers, the group returned to the zone within 5 s, because a server must have been
ready for 3 s before it takes a move. The check may have seen that interval, in which `status` warns and `check-stop` refuses. The
planner did have a lasting form: it moved nothing while any of the five voters, or the target, was degraded or took part in other balancing.

**Fix.** The metadata group's move between zones comes right after the repairs, and waits for neither.

**Cost.** That move is not paced.

**Test.** `TestMetadataGroupReturnsToAZoneBesideADegradedVoter` in `internal/meta/placement`.
