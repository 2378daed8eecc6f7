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

## Results

069a459 against this work, each with its own generator, three alternating runs of 4 s, in µs. They include the hold's move into the balance's
lock, and the transport's reused buffers. They precede the direct sockets below. A capture's and a cancellation's cost is what it adds to an order at 50,000/s.

| | Gateway before | Gateway now | Goal | Generator before | Generator now |
|---|---|---|---|---|---|
| A placement at 120,000/s | 8.2; 8.3; 9.0 | 6.8; 6.6; 6.6 | 3.5 | 5.0; 5.1; 5.1 | 4.3; 3.9; 4.3 |
| A placement at 160,000/s | beyond these cores | 5.2; 5.6; 5.3 | 3.5 | | 3.1; 3.4; 3.2 |
| A placement at 50,000/s | 15.9; 16.2; 16.3 | 14.5; 13.9; 15.1 | | 9.9; 10.0; 10.4 | 9.3; 8.7; 9.0 |
| A capture | 9.3; 9.0; 8.8 | 4.5; 3.9; 4.1 | 2.5 | 3.7; 3.5; 3.5 | 3.8; 3.4; 3.7 |
| A cancellation | 10.2; 11.1; 10.9 | 4.7; 4.7; 4.5 | 5 | 3.4; 3.5; 3.2 | 3.7; 4.2; 4.3 |
| `soldout` at 120,000/s | 10.9; 10.4; 10.4 | 8.5; 8.3; 8.1 | 2.5 | 6.3; 5.9; 5.8 | 5.0; 4.9; 4.9 |

Against `bench/generatorcost` the generator takes 1.4 µs at 1,000,000/s, and 3.9 with the Go client at 400,000/s. The decoder of batch results did not lower its cost of a capture measurably.
A gateway took 9 µs for an order of `batchPlace` at 110,000/s, 61 for unary gRPC and 100 for HTTP. The last two had saturated the cores, and
about three quarters of their time is in grpc-go or net/http and the kernel. No run here reached the rates of the goals.

**What stands in the way** is mostly per message. In a profile at 160,000/s, the stages that handle orders take 2.8 µs:

| Stage | µs |
|---|---|
| Check, decode and validate the request; the table of copies | 0.45 |
| Build and encode the mutations | 0.4 |
| Admit, and queue four prewrites | 0.6 |
| Flush | 0.15 |
| Four replies | 0.4 |
| Commit lists | 0.3 |
| The result | 0.3 |
| Allocation and collection | 0.3 |

The other half is the scheduler, gRPC and the sockets. It is about half a core, and hardly grows with the rate. Waking a thread costs this guest
about 25 µs, and a gateway at 50,000/s did so 9,900 times a second. So fewer and busier gateways cost less for each order.

## Direct sockets

Half of those wake-ups were the Go runtime's monitor thread, with 0.12 of 0.7 cores. It sleeps while the process is idle, and the next system call makes it
poll every 20 µs again. A gateway's gRPC and server sockets never block, so it now reads and writes them with raw system calls.
Two alternating runs: 13.9 and 13.3 µs became 9.3 and 11.7 at 50,000/s, and 5.8 and 5.6 became 5.3 and 5.5 at 150,000/s. Servers gained nothing, and keep the standard calls.

## The table of scarce keys

With 5,000 sold-out items, two Go maps took 15% of a gateway, in cache misses that nothing could prefetch. The scarce keys are now a flat
table by position. `soldout` at 200,000/s, alternately: 5.5, 5.8 and 5.8 µs became 4.6, 4.9 and 5.3. The map of shared failures remains, with 8%.

## Polling the admission queues

In an overloaded sale, `Admission.Poll` took 11% of a gateway: after every task it examined the queue of each contended key. It now skips a queue
whose window has not changed, for up to 5 ms. We did not measure the gain apart from that profile.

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
- `PREFETCHW` in place of `PREFETCHT0`: 5.3, 5.2 and 5.3 µs against 5.2, 5.6 and 5.3. Reads of 64 KiB with results gathered for 2 ms: 5.4, 5.3 and 5.3. Neither was kept.
- **Composite literals.** Go builds a structure with pointers on the stack and copies it in 16-byte loads, which wait for the narrower stores.
  That was most of the time in three hot functions, which now set fields in place.

## Tests that changed

- The mocks in `orders/write` get their transactions and lookups through an adapter that copies the reused mutations.
- `TestReusedListKeepsNothingOfThePreviousResponse` uses the feed's response, its only remaining user. `apicodec` tests the decoder of placements.
- `requireFence` ignores the new `IsOwnFence`, which `TestEveryRequestRecoversAnAnsweredRejection` checks.
- The generator draws items from an alias table, so a seed gives other items than before, with the same distribution.
- Batched stale reads have one reader for 250,000/s, as one Go client would, and no longer one for each gateway. So their batches are larger.
- Two mutations have new source text, and weaken the same rules.
