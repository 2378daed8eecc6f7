# Staying within `--memory`

## Problem

With `--memory 4GiB`, a gateway of 71cff9e passed or neared 8 GiB within 30 s under each of five loads: list replies
that were never read, 1,000 streams that read nothing, 200 unpaced streams, 450 stalled HTTP bodies, and 16 calls of
16 MB of empty lines, which took 8 s to refuse. Its limits counted calls and streams, not bytes. A server with a full
disk grew to 7.5 times its budget, and `status` did not warn.

Figures are peak resident memory from `bench/memory`, on a 32-core VM at load averages of 40 to 100. That spoils
latency but not memory. The next two sections were reconstructed from commits; no figures of their single steps survive.

## One pool for a gateway's clients (7005329)

Half of the budget is a pool. A request reserves an upper bound before it is read, and keeps it until its work has
ended and its reply has been written.

| Question | Decision | Why not otherwise |
|---|---|---|
| Where does gRPC reserve? | Between a message's size and its contents, below `RecvMsg` | An interceptor runs after the request has been read and decoded. The price is a dependence on grpc-go's internal methods. |
| Who gets memory? | After a grant, as much must be free as its connection holds, plus a margin | A semaphore queues small requests behind greedy ones. |
| What about a request above every share? | One reservation at a time may overdraw | It also breaks the deadlock of partly granted requests. |
| How is a decoder's expansion bounded? | Count the fields first | 16 MB of empty lines are 8 million messages. |
| When is a stalled connection closed? | Only while a client that is not stalling lacks memory (b689fbd) | At first any denial did it, so stalled clients evicted each other and reconnected. |
| What happens above the limit of connections? | They serve only health checks, briefly | `netutil.LimitListener` leaves the health check waiting too. |

## A full disk (4de3161)

The leader repeated its append, and each repeat queued a response behind the failed write. A response points into its
request, which points into a whole network frame. A follower now drops appends and pre-votes while its log is stalled,
and clears a request's entries after the step. `status` warns of the disk.

## Shapes written after those fixes

There are now 23 shapes, eleven of them new. With `--memory 1GiB` on every process, for 8 to 10 s, one run for each figure:

| Shape | Process | Before, MiB | After | Cause and change |
|---|---|---|---|---|
| `server-headers` | server | 3,516 | 366 to 514 | Its HTTP port had no limit. It now keeps its newest connections, and takes headers of 8 KiB. |
| `server-metrics` | server | 2,104 | 350 | The same, and `/metrics` serves 50 requests a second. |
| `amplified-replies` | server | 1,016 | 479 | Reads run in parts (below). |
| `cart-lookups` | server | 874 | 424 | A load has at most 4,096 rows, and a message 8 MiB of large values. |
| `stalled-headers` | gateway | 1,091; 3,080 | 806 to 898 | The collector (below). |

### A reply that was never delivered

A leader answered all reads of a round in one message. For 10,000 orders of 100 lines that is 100 MB, which the
transport drops, and the router asked again every second. The gateway's 292 MiB under that shape had looked like a
success; it was 906 once replies arrived. Reads now run in parts of 512 keys, 2,048 keys at a time. A window in the
gateway was rejected on paper: a read of 10,000 small rows would take ten more round trips, and it bounds only one
gateway's share of a server.

### The collector's late adjustment

`stalled-headers` gave 1,091 MiB in one run and 3,080 in the next.

| Guess | Change | Peak, MiB |
|---|---|---|
| An evicted connection's goroutine still holds its header | Release the charge when the goroutine ends | 1,874; 1,319 |
| Floating garbage during a slow mark phase | None: `GODEBUG=gctrace=1` showed a steady heap of 640 MB at most | |
| The peak is in the first seconds | A memory limit as a backstop | 884; 836; 898 |

The first guess was a real gap but not the cause. The trace showed one collection with 235 MB live, and the next at
1,988 MB. An idle process runs with `GOGC` at 6,400%, and a cleanup lowers that after each collection. Under load the
cleanup ran 2.5 s late. Any process whose heap grew suddenly could overshoot in this way.

A fixed `GOMEMLIMIT` had been rejected, because a process above it collects continuously. The limit is now seven
eighths of the budget, or an eighth above the planned heap if that is more, and is set again after each collection.

## Results

[earlier-performance.md](earlier-performance.md#memory) has the figures at 4 GiB. All 23 shapes stay within the budget. An earlier run of the
first five gave gateway peaks of 2,549, 1,982, 966, 2,315 and 2,982 MiB, in the order of that table. At 1 GiB, the highest
peaks were 948 MiB in the gateway (`amplified-replies`) and 950 in a server (`paused-server`). Servers with 1 GiB held 812 MiB after
100 s of 50,000 orders a second.

## What remains

- Memory is bounded per connection, but admission is first come, first served. Clients that overload the shards make
  every order queue for up to a second, or be refused. Two remedies were considered and not built. A limit per stream that
  shrinks on refusals would let one unavailable shard refuse the stream's other orders. A priority for connections with few
  orders in progress would let many HTTP connections starve the streams, and must pass the coordinator's inbox.
- Thousands of clients that reconnect ten times a second take the CPU and overflow the kernel's accept queue. Some
  health checks then miss a timeout of 1 s. Connections that merely stay open do not have that effect.
- A server sizes its caches from the budget but reserves nothing, so a budget of a few hundred MiB is exceeded under
  heavy load.

## A suspected regression of `cart-lookups`

On a busy machine its orders' p99 seemed to have risen from 1 s at 838b2c3 to 2 to 4 s. Four alternating runs of 15 s on an idle 32-core VM
gave 210, 88, 78 and 83 ms for 838b2c3, and 80, 82, 82 and 78 ms for 542c948.

## A gateway's limits at f0241de2

A gateway stays within `--memory`, or within 256 MiB if that is more, apart from the one large request below. Half of it is a pool for clients. A request's
memory is reserved before the request is read, until its work has ended and its reply has been written. One connection
gets at most half of the pool, busy connections get equal shares, and large requests leave room for small ones.

| When a connection's share is used up | Result |
|---|---|
| A new call or stream | `RESOURCE_EXHAUSTED`. An HTTP request may be reset instead if its client has not taken the refusal within 3 s, or while unread refusals hold a quarter of the pool's size. |
| A large request or read | It waits, and gets `RESOURCE_EXHAUSTED` after 10 s. |
| A page of a listing | The same, but it leaves an eighth of the pool to other calls, and none waits behind it. It is refused at once if thousands of pages wait on its connection (128 at 256 MiB). |
| A stream's next message | It waits. |
| A new connection, or an HTTP header above 512 bytes | As above the limit of connections. A header above 4 KiB closes its connection. |
| Health checks and `/metrics` | They are served from a reserve. Beyond one health check for each connection, they may hold a sixteenth of the pool. |

A client is *stalled* if it takes more than 2 to 3 s to send one request or to read one reply. If another client
lacks memory, the gateway closes the connections with the most stalled bytes, until the rest hold an eighth of the
pool. Their open orders are unknown. An idle connection or stream is never stalled.

One request at a time may exceed the pool, so every valid request works on every budget. The largest is a read of
10,000 orders with 100 lines each, which takes up to 470 MiB, or 760 MiB as an HTTP batch with `include_orders`: allow them 2 GiB of `--memory`. Such requests take turns,
and a watch takes a turn for each response. A watch whose request does not fit the pool gets `RESOURCE_EXHAUSTED`.

A stream's flow-control window is 128 KiB for each 4 GiB of `--memory`, from 128 KiB to 2 MiB. That is about 900
orders per round trip at the least, so a distant client should use several streams or messages of 1,000 orders and more.

Peers that have not authenticated cannot take the connections or the memory of those that have.

| Connections | Share |
|---|---|
| To a server's `--listen`, until the handshake ends | 32 MiB, which is about 1,000 handshakes |
| To a gateway with `--token-file`, until a call has a valid token | A sixteenth of `--memory`, and three quarters of the free pool, both as for 4 GiB at most. They do not count toward the limit of connections. Each may have 64 open gRPC calls, and an HTTP one gets `Connection: close` after 16 KiB of requests. |

Above the share, a process closes the oldest such connections of a source address that holds over a quarter of their memory, or else of one that has
held much for long, so new callers and health checks get through. A gateway counts them in `jorvik_gateway_evicted_anonymous_connections_total`.

On a connection that has had a token, such as a balancer's, calls without one may hold a sixteenth of the pool, and get `RESOURCE_EXHAUSTED` beyond it.
That includes the calls still open when its first token arrives. If these exceed one health check and do not fit, calls with a token get
`UNAVAILABLE`, and the connection is closed within 5 seconds.
