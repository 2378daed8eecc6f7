# A fifth of the orders are sent twice, a tenth compete for coupons, and every refusal is retried.
name: retry-storm
phases: [{seconds: 60, rate: 50000}]
duplicate_fraction: 0.2
shared_coupon_fraction: 0.1
retry_refused: true
order_ids: sequential
