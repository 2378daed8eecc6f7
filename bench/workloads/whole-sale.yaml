# The whole sale, for gateways with --fault-abandon-rate 0.01. About 60% of the orders commit: popular
# items sell out, and sell again. The first item gets 7% of the orders from the Zipf distribution and 1%
# more as the hot item, which is 20,000 a second. --rate and --duration keep every share.
name: whole-sale
phases: [{seconds: 600, rate: 250000, hot_fraction: 0.01}]
stock_per_order: 3
capture_fraction: 0.8
cancel_fraction: 0.05
accounts: 30000000
hold_timeout_ms: 60000
payment_delay_ms: [5000, 50000]
abandoned_fraction: 0.01
stock_read_rate: 50000
batch_stock_reads: true
cached_read_rate: 1000000
max_staleness_ms: 200
list_rate: 5000
scale_call_rates: true
feed_consumers: 1
