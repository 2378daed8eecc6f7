# As zipf, with equal stock for every item and half as many units as orders.
name: sellout
stock_per_order: 0.5
