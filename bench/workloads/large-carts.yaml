# Carts of up to 40 lines from a small catalog that sells out.
name: large-carts
phases: [{seconds: 60, rate: 20000}]
items: 300
max_lines: 40
max_quantity: 2
stock_per_order: 40
