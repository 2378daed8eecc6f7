# The changelog denied that an upgrade waits for a dead server

**Found by** an independent test of the upgrade (`known_upgrade_waits_for_dead_server`).

**Symptom.** With one of three servers of 71cff9e dead, no order committed after the upgrade, and `/readyz` gave `AWAITING_VOTERS`.
The upgrade steps said that a dead server causes no delay.

**Cause.** A restarted replica first hears every other voter (S15). 71cff9e never demotes a dead voter, and later releases need 3 s for it.

**Fix.** The steps name the condition, and `declare-lost` as the way out. The wait stays: without it, two restarted servers cannot tell
whether one of them is an old copy, and would lose the orders that only it and the dead server had.

**Cost.** None.

**Tests.** `TestFullStopUpgrade` has the wait for 71cff9e. The script follows the steps, and requires an order to commit after the command.
