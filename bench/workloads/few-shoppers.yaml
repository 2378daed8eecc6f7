# Bots: 200 shoppers place every order, so balances and purchase limits are hot keys too.
name: few-shoppers
phases: [{seconds: 60, rate: 200000}]
accounts: 200
items: 50
per_shopper_limit: 150
