# 5,000 items with Zipf exponent 0.9 and unlimited stock: the defaults.
name: zipf
