# 50,000 fresh reads a second of the item that every order decrements.
name: hot-reads
phases: [{seconds: 60, rate: 150000}]
items: 1
stock_read_rate: 50000
