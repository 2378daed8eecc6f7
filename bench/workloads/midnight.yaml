# A quiet period ends in a sudden start, with half of the orders on one item, and then decays.
name: midnight
phases:
  - {seconds: 10, rate: 500}
  - {seconds: 10, rate: 100000, hot_fraction: 0.5}
  - {seconds: 20, rate: 60000, hot_fraction: 0.1}
  - {seconds: 20, rate: 20000}
stock_per_order: 0.8
