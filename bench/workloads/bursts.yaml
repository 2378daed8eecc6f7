# Three sudden starts from an almost idle cluster.
name: bursts
phases:
  - {seconds: 4, rate: 200}
  - {seconds: 3, rate: 250000, hot_fraction: 0.3}
  - {seconds: 4, rate: 200}
  - {seconds: 3, rate: 250000}
  - {seconds: 4, rate: 200}
  - {seconds: 3, rate: 250000, hot_fraction: 0.9}
