# Every order expires after 10 s, and one consumer follows the changes.
name: expiry
hold_timeout_ms: 10000
feed_consumers: 1
