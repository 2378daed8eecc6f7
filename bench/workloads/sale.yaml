# The full sale. The first item gets 7% of the orders from the Zipf distribution and 1% more as the
# hot item, which is 20,000 a second.
name: sale
phases: [{seconds: 600, rate: 250000, hot_fraction: 0.01}]
accounts: 30000000
