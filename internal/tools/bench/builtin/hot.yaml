# Every order is for the same item.
name: hot
items: 1
