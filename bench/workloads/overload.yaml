# Ten seconds at eight times the base rate. Set --rate to four times the capacity.
name: overload
phases:
  - {seconds: 10, rate: 150000}
  - {seconds: 10, rate: 1200000}
  - {seconds: 10, rate: 150000}
