# The sale through failures and overload, on six cores

## Streams pushed an overload back into the client

At twice the capacity, the whole sale's orders took 10 to 30 s, and in a run of a minute 1.4 million of 4.2 million became unknown. Inside the gateway they took 0.5 s.
Goroutine dumps showed the stream's reader waiting for memory, behind lists, captures and the watch of its connection. Those reserve the size of the largest
order for each that they may read: 4.8 MB for a list, and 48 KB for a capture. At half a second each they fill a connection's share before any window overflows, so little was refused.

Four servers on two vCPUs, a gateway with `--memory 4GiB` on two, and `bench` on two, for 20 s. The capacity was about 50,000 attempts/s. Other work overloaded the machine and its disk.

| Option | Offered | Slowest order, s | Answered a second | Failed captures |
|---|---|---|---|---|
| Before | 80,000; 90,000; 100,000 (three runs) | 10.9; 6.7; 13.6, 13.1, 16.4 | 48,000; 53,000; 45,000, 53,000, 47,000 | 2%; 13%; 14%, 12%, 17% |
| Lists leave as much memory free as they hold (dropped) | 80,000; 90,000 | 7.3; 9.2 | 46,000; 53,000 | 20%; 12% |
| That, and a stream waits behind no other call (dropped) | 80,000 | 2.7 | 52,000 | 67% |
| Those, and a lagging stream refuses what does not fit (dropped) | 80,000 | 3.6 | 39,000 | 40% |
| **A stream refuses orders while its waits have put it 1 s behind** | 100,000 (four runs) | 3.2, 2.4, 2.1, 2.1 | 49,000, 43,000, 58,000, 42,000 | 7%, 23%, 38%, 12% |
| The same, for at most 250 ms after a wait instead of 1 s (dropped) | 100,000 (two runs) | 6.8, 4.3 | 47,000, 47,000 | 47%, 5% |

We first blamed the lists alone, but captures took the memory that they left. Letting the stream pass gave new orders the memory of paid ones.
The chosen rule is that of every other queue, and keeps the order of the waiters. It bounds the latency, and changes neither the rate nor the captures beyond the noise.

Orders and captures then alternate, so some seconds commit no order while the servers stay busy. Most lists are refused, and the feed lags by up to 12 s, as before.
A smaller reservation for a capture would help all of them, and needs a limit on the bytes that a lookup may return.
