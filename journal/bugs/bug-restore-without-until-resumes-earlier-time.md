# `restore` without `--until` restored an abandoned time

**Found by** an independent test of the backup (`restore_without_until_resumes_earlier_time`).

**Symptom.** After an interrupted `restore --until`, the command without the flag restored 100 of 200 orders, and exited with 0.

**Cause.** The marker did not say whether its time had been chosen by the caller.

**Fix.** It does ([claim](bug-url-restore-continues-file-restore.md)). The refusal names the `--until` that resumes. A marker of c7968569 counts as explicit.

**Cost.** A program that resumes an explicit time must repeat it.

**Tests.** `TestRepeatedRestoreContinuesOnlyItsOwnSourceAndTime`. `restoreAndCheck` in the simulation resumed every time without `until`, which was this bug. It now
requires the refusal, and then resumes with `until`.
