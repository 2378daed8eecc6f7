# As zipf, with every item sold out from the start.
name: soldout
stock_per_order: 0
