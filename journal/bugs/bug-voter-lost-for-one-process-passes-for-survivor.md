# A voter that was lost for one process passed for a current survivor

**Found by** a reading of [the record of a planned removal](bug-declared-survivor-splits-a-group.md), and shown on simulated servers.

**Symptom.** A read of one voter's log failed, and the other voter replaced it with a spare. The first restarted, and read its log again.
A command that declared the other lost then continued from it without `--accept-loss`, although the replaced membership could commit with the spare.

**Cause.** Only a stop recorded that a plan removes a replica, and a replica without a readable log is not stopped.

**Fix.** A replica that a survey finds lost records the same flag, if its next process could find the log intact.

**Cost.** Until that replica has rejoined, a declaration of another voter needs `--accept-loss` if only it has the newest log.

**Limits.** The report does not wait for the write, because that disk may be failing. Release 838b2c3 [records no removal](bug-earlier-release-records-no-removal.md).

**Test.** `TestDeclarationBesideAVoterThatWasLostForOneProcessNeedsAcceptedLoss`, which fails without the fix.
