# 5,000 items with Zipf exponent 0.9 and ample stock: the defaults.
name: zipf
