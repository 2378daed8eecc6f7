# 80% of the orders are for one item, which changes every two seconds.
name: moving-hot-item
phases: [{seconds: 60, rate: 50000, hot_fraction: 0.8}]
hot_item_seconds: 2
