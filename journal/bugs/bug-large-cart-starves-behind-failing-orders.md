# A valid large cart starved behind orders that failed

**Found by** an independent check of the fix for [carts of sold-out items](bug-expiry-starves-on-sold-out-items.md), which had caused it.

**Symptom.** A cart of 15 lines got no outcome within 12 s, while unfunded orders kept locking the last units of four of its items. The units stayed unsold.

**Cause.** Each line lowered a cart's priority by 1 s, without a bound. The cart yielded to every new order for longer than its timeout.

**Fix.** The offset is 2 s × (1 − 1/n) for n items, so every cart is the oldest within 2 s. The simulated sale of carts at delays of 20 ms refuses none in five seeds.

**Rejected.** A bound of 1 s refused up to 924 carts in two of four seeds. Counting only the contended items refused up to 4,449 in two of three.

**Cost.** That cart commits after 2.2 s, against 0.4 s without any offset.

**Test.** `TestLargeCartGetsTheLastUnitsThatFailingOrdersKeepLocking` in `test/sim`.
