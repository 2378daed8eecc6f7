# SetAvailability was refused while its item was contended

**Found by** an independent check of contention, and reproduced in the simulation.

**Symptom.** A pause of an item that many orders waited for gave `RESOURCE_EXHAUSTED`.

**Cause.** It queued at the gateway for the key's window, behind the orders that it was meant to stop.

**Fix.** A change of a gate passes that window, as an increment does. At the shard it still waits for the older orders: a change of five items
took 6 s in a simulated sale whose slowest carts took as long, and it delayed the expiries of those items meanwhile.

**Cost.** None.

**Test.** `TestPauseDoesNotQueueBehindTheOrdersOfItsItem` in `test/sim`.
