# One alert for every code of the runbook

**Problem.** `/readyz`, `jorvik status` and the metrics each judged health by themselves, and the alerts saw only the metrics. So a state could have a code and a
remedy in the runbook, and no alert: a server that never votes, two stalled disks, a gateway with another cluster's ID.

**Rule.** The metric is derived from the messages. Each process exports the codes of its `/readyz`, and the metadata leader those of `status.AddWarnings`,
the function that `jorvik status` uses. One rule fires for any code after five minutes, and its test takes the codes from `runbook/codes.go`. A new code needs no new rule.

## Options

- **A gauge and a rule for each state** was the former design. Each of these bugs is a state that nobody had added.
- **Every gateway exports its whole `GetStatus`.** That is the same computation, but asks every shard and probes every silent node for each gateway and scrape,
  and wide clusters already suffer from such probes. The leader needs one request to itself, at most every 4 s, and only while it is scraped.
- **Counting every lagging voter as missing** would raise `JorvikShardsUnderReplicated` for a distant zone under load. A lagging voter is missing only if its node is not ready.

A node reports the code of its unreadiness only after ten heartbeats, so elections and splits change no report and add no warning.

An independent check saw `JorvikBackupLagging` clear twice in one outage: the leader's gauges are 0 during its failover, which restarted the rule's wait. The four
rules with a long wait on such a gauge now take its maximum over 30 s, and so clear that much later.

## Limits

- A condition that comes and goes within five minutes raises no `JorvikLastingCondition`. Crashes and elections have their own rules.
- A call that is refused before it has been decoded counts as one refused order, whatever it holds.
- A cluster that waits for its restore, or for `expiry resume`, has that warning after five minutes.

## The status page

| Fault | Fix | Test |
|---|---|---|
| A backup that lagged by minutes was "healthy" | `status` has the warning `BACKUP_LAGGING` | `TestBackupHasAWarningOnceItLags` |
| After a pause of 4 s, the totals stood still for 50 s, undimmed | The delay follows the shorter of two summaries, and totals are dimmed by their own age | `TestOneSummaryThatWaitedDoesNotDelayTheNext`, `TestStatusPageDimsOldTotals` |
| Two sales alternated | A sale stays while it has 5% of the recent orders | `TestReportedSaleChangesOnlyOnceItsOrdersHaveStopped` |
| A long `sale_id` widened the page | It wraps | `TestStatusPageInBrowser` |
| Each refresh cleared a selection | Unchanged nodes stay in the document | `TestStatusPageInBrowser` |
| An outage began with the error of an item read, and ended with "no leader" beside 13 / 13 | That error counts only between two successful status requests. A shard that has answered has no blocking error. | None of its own |
