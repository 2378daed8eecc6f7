# Ascending order IDs that share their first 81 bytes.
name: long-ids
phases: [{seconds: 60, rate: 50000}]
order_ids: long_prefix
