# The ticket sale, for gateways with --fault-abandon-rate 0.01. Carts have purchase limits, a fifth of
# the shoppers have no funds, and about 15% of the orders commit. --rate and --duration keep every share.
name: ticket-sale
phases: [{seconds: 600, rate: 250000}]
stock_per_order: 0.58
max_lines: 5
per_shopper_limit: 2
unfunded_fraction: 0.2
capture_fraction: 0.55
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
