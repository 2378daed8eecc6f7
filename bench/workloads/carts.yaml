# Carts of up to five lines with purchase limits, some of which are captured or cancelled.
name: carts
phases: [{seconds: 60, rate: 20000}]
max_lines: 5
max_quantity: 3
per_shopper_limit: 4
capture_rate: 2000
cancel_rate: 500
