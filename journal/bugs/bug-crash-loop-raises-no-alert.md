# A process that crashed every ten seconds raised no alert

**Found by** an independent test of the guards and the deployment (`crash_loop_raises_no_alert`).

**Symptom.** 58 crashes in ten minutes, and no alert.

**Cause.** `JorvikProcessDown` needs a whole minute, and the unit restarts a process within a second.

**Fix.** `JorvikProcessRestarting` fires at the third start in ten minutes. In the script that was after 25 s.

**Cost.** Three deliberate restarts in ten minutes fire it too.

**Tests.** `TestEachAlertFiresWithinASale`.
