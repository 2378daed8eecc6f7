#!/usr/bin/env bash
# Runs storms in turn beside 2,000 unrelated orders a second, on one fresh cluster of three servers
# and one gateway, and prints a line for each. It stops at a wrong answer. Needs jq.
set -euo pipefail

declare -A storms=(
  [one-id-5000]='rate: 5000, distinct_orders: 1'
  [one-id]='rate: 20000, distinct_orders: 1'
  [last-unit-limit]='rate: 20000, stock: 1001, per_shopper_limit: 1'
  [last-unit-funds]='rate: 20000, stock: 1, balance: 0'
  [one-coupon-funds]='rate: 20000, coupons: 1, balance: 0'
  [one-coupon-burst]='rate: 20000, coupons: 1, balance: 0, start_seconds: 1, seconds: 2'
  [one-coupon-race]='rate: 20000, coupons: 1'
  [100-copies]='rate: 20000, copies: 100'
  [resent-5000]='rate: 20000, distinct_orders: 5000'
  [rejected-id]='rate: 20000, distinct_orders: 1, stock: 0'
  [copied-carts]='rate: 20000, copies: 200, items: 200, min_lines: 100'
  [one-shopper]='rate: 20000, accounts: 1, items: 100, per_shopper_limit: 1'
  [last-funds]='rate: 20000, accounts: 1, balance: 5000, stock: 0'
  [coupon-sold-out]='rate: 20000, coupons: 1, stock: 0, items: 5000, zipf_exponent: 0'
  [restocked-unit]='rate: 20000, stock: 1, restock_rate: 100, restock_units: 1'
  [rare-funds]='rate: 20000, stock: 1, restock_rate: 10, restock_units: 1, unfunded_fraction: 0.999'
  [cancelled-units]='rate: 20000, stock: 100, cancel_rate: 200'
  [fast-restocks]='rate: 20000, stock: 1, restock_rate: 3000, restock_units: 1'
  [restocked-carts]='rate: 20000, stock: 1, items: 4, min_lines: 2, restock_rate: 200, restock_units: 1'
  [restocked-limit]='rate: 20000, stock: 1, restock_rate: 100, restock_units: 1, accounts: 300, per_shopper_limit: 1'
  [last-unit-carts]='rate: 20000, stock: 1, items: 8, min_lines: 3, balance: 0'
  [unit-and-coupon]='rate: 20000, stock: 1, coupons: 1, balance: 0'
)
if (($# < 1)); then
  echo "usage: [DURATION=10s] [BASE_PORT=7400] $0 BINARY [STORM...]; the storms are: ${!storms[*]}" >&2
  exit 2
fi
binary=$1 names=("${@:2}") base_port=${BASE_PORT:-7400}
if ((${#names[@]} == 0)); then mapfile -t names < <(printf '%s\n' "${!storms[@]}" | sort); fi

work_directory=$(mktemp -d -t jorvik-storms.XXXXXX)
"$binary" cluster up --dir "$work_directory/cluster" --nodes 3 --base-port "$base_port" >"$work_directory/cluster.log" 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid" 2>/dev/null || true; wait; rm -rf "$work_directory"' EXIT
until grep -qs '^ready' "$work_directory/cluster.log"; do
  kill -0 "$cluster_pid" 2>/dev/null || { cat "$work_directory/cluster.log" >&2; exit 1; }
  sleep 0.1
done

for name in "${names[@]}"; do
  JORVIK_ADDRESS=127.0.0.1:$base_port "$binary" bench --json --rate 2000 --duration "${DURATION:-10s}" --accounts 100000 \
    --storm "${storms[$name]:?unknown storm}" >"$work_directory/report.json" 2>"$work_directory/bench.log" ||
    { cat "$work_directory/bench.log" >&2; jq .violations "$work_directory/report.json" >&2; exit 1; }
  jq -r --arg name "$name" '
    def format: .summary | "p50 \(.orders.p50_ms // "miss") p99 \(.orders.p99_ms // "miss") refused \(.counts.refused // 0) unknown \(.counts.retried_unknown // 0)";
    "\($name + " " * (17 - ($name | length)))\(.storms[0] | format); unrelated \(format)"' "$work_directory/report.json"
done
