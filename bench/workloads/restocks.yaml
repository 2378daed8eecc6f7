# Popular items sell out, and are restocked in small batches.
name: restocks
phases: [{seconds: 60, rate: 50000}]
stock_per_order: 0.2
restock_rate: 200
restock_units: 50
cancel_rate: 100
