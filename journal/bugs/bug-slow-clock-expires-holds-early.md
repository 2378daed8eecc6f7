# One slow clock stopped the dates, and holds then expired early

**Found by** an independent test of clocks. An earlier check under power loss had seen dates 1.65 s behind, and the promise had been weakened to match.

**Symptom.** One follower's clock was an hour slow, and the other follower was down. Dates stood still. When it returned, a hold of 20 s expired after 1 s.

**Cause.** The oracle took the lower of two clocks in two cases: a new leader had no reading of the silent voter, or that voter had been demoted.

**Fix.** The majority's last time replaces a missing reading, and breaks the tie of an even number of voters. The result still lies between two real clocks.
Clock requests and replies carry that time, so every member keeps it on its monotonic clock for the next leader, and no message is added.

**Wrong guess.** The first fix covered only the missing reading. The demotion after 3 s still stopped the dates.

**What remains.** If both remaining servers restart together, no one has that time. Their two clocks then look the same whether one is slow, or the other is
fast and the outage was shorter. Dates advance from the last bound, so they trail by that outage at most. Refusing timestamps instead would stop a
cluster of two servers whose clocks differ. `TestLimitDatesTrailByTheOutageIfTwoRestartedClocksDisagree` shows it.

**Test.** `TestDatesAdvanceBesideASilentVoterAndOneWrongClock` and `TestDatesAdvanceBesideADemotedVoterAndOneWrongClock` in `tso`. The original script passes.
