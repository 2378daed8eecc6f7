# The gateway's write path on batches

## Problem

A placement cost a gateway 11 µs on an idle machine at 550,000/s, and the goal is 3.5. A capture made about 30 allocations and four
hand-offs between goroutines. At saturation no gateway used more than two cores. [The batch path](batch-path.md) has the whole picture.

All figures here are from four vCPUs of a 32-vCPU guest whose load average was 30 to 70, with one server, one gateway and the generator,
and without a profile-guided build. Equal runs differ by up to 10%, so single changes of less are known only from profiles.

## Design

The attempt's state machine, and so every rule from S1 to S35, is unchanged. Each order is still its own transaction. What surrounds it changed:

| Change | Replaces |
|---|---|
| A stream's orders stay encoded. One reused buffer holds the request that is being validated, or whose fence is being built. | 270 bytes of messages for each order |
| Each transaction is encoded before the next is built (`SubmitSequence`). | 730 bytes of scratch for each order, which left the cache |
| A result is encoded when it arrives. | A queue of results, then messages, then their sizes, then their encoding |
| A shard's requests take consecutive slots, and share a section that has the time and the target of the send. | A random slot for each key, and a visit to each at the flush |
| A primary's prewrite is encoded at once, and the flush patches the batch's ID. | A visit to each transaction and its bodies at the flush |
| The network copies each shard's queue directly, and reuses reply messages without values. | Two copies, and an allocation |
| Results are delivered in groups, and a failed reply prefetches its transaction, its bodies and its request. | Four dependent cache misses for each rejection |
| Scarce keys are found by position, and a bitmap precedes the map of contended keys. | Up to ten lookups of strings for each order in a sale |
| A batch's lookups are one task, and each capture starts on the loop that got its reply. It keeps only the record's bytes until the reply is encoded. | Closures, posts and an `Order` for each capture |

## Why a gateway stopped at two cores

`cluster up` gave each of ten processes six cores, and a gateway had one loop for six cores. That loop was 46% of its CPU.
More loops in rotation would send more and smaller messages at any load. So a gateway now has a loop for three cores, and uses only as many as keep
each below 75% busy.

## What failed, and wrong guesses

- **"The request table's cache misses are a sixth of the cost."** Sections alone gained nothing measurable: 8.6 µs before and after. The misses
  moved to the first use of a block, because prefetching its 44 cache lines at once, 32 requests early, did not last until the loop's next task.
  Prefetching four slots ahead removed them.
- **Running a loop's task on the goroutine that posts it**, if the loop is idle: 6.7, 6.8 and 6.5 µs against 7.0, 6.8 and 6.8. Not kept.
  With `--cores 1` the same build took 4.8 and 5.2 µs against 6.6 and 6.6, so hand-offs cost about 0.2 cores, but most are those of gRPC and the sockets.
- **"The cost is per order."** The gateway took 0.66 cores at 40,000/s and 0.85 at 140,000/s. A stream's message costs it about 30 µs and the generator 70,
  so the generator now has one stream for 250,000 orders/s, not for 100,000.
- **Composite literals.** Go builds a structure with pointers on the stack and copies it in 16-byte loads, which wait for the narrower stores.
  That was most of the time in three hot functions, which now set fields in place.

## Tests that changed

- The mocks in `orders/write` get their transactions and lookups through an adapter that copies the reused mutations.
- `TestReusedListKeepsNothingOfThePreviousResponse` uses the feed's response, its only remaining user. `apicodec` tests the decoder of placements.
- `requireFence` ignores the new `IsOwnFence`, which `TestEveryRequestRecoversAnAnsweredRejection` checks.
- The generator draws items from an alias table, so a seed gives other items than before, with the same distribution.
- Three mutations have new source text, and weaken the same rules.
