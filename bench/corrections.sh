#!/usr/bin/env bash
# Times each correction, and listings of the ledger, beside orders for one item on a fresh local cluster.
set -euo pipefail

if (($# < 1)); then
  cat >&2 <<USAGE
usage: $0 BINARY [ORDER_RATE [ACCOUNT_COUNT [BASE_PORT]]]
It starts 3 servers and a gateway. The data is stored under \$TMPDIR, and deleted at the end. Needs jq.
example: $0 ./jorvik 20000 1000000
USAGE
  exit 2
fi
binary=$1 order_rate=${2:-20000} account_count=${3:-1000000} base_port=${4:-7400}
work_directory=$(mktemp -d -t jorvik-corrections.XXXXXX)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work_directory"' EXIT

"$binary" cluster up --dir "$work_directory/cluster" --nodes 3 --gateways 1 --base-port "$base_port" >"$work_directory/log" 2>&1 &
until grep -qs '^ready' "$work_directory/log"; do
  kill -0 $! 2>/dev/null || { cat "$work_directory/log" >&2; exit 1; }
  sleep 0.1
done
JORVIK_ADDRESS=$(sed -n 's/^ready.*gRPC at \([^ ]*\), .*/\1/p' "$work_directory/log")
export JORVIK_ADDRESS

# time_command LABEL ARGUMENTS... prints the second of the sale, the duration and the last output line of one command.
time_command() {
  local label=$1 start_us=${EPOCHREALTIME/./} output
  shift
  output=$("$binary" "$@" 2>&1) || { echo "$output" >&2; exit 1; }
  printf '%4d s  %-28s %6d ms  %s\n' $((start_us / 1000000 - sale_start)) "$label" $(((${EPOCHREALTIME/./} - start_us) / 1000)) "${output##*$'\n'}"
}

{ echo coupon_code; seq -f 'leaked-%.0f' 1000000; } >"$work_directory/coupons.csv"
"$binary" import coupons "$work_directory/coupons.csv"
workload=(--workload hot --prefix sale --accounts "$account_count" --rate "$order_rate" --duration 40s)
"$binary" bench "${workload[@]}" --load-only >/dev/null
mapfile -t -n 10000 shopper_flags < <("$binary" export accounts --json 2>/dev/null | jq -r '"--shopper-id=" + .shopper_id')
sale_start=$((EPOCHSECONDS + 3))
"$binary" bench "${workload[@]}" --skip-load --start-at "$sale_start" --per-second >"$work_directory/report" 2>&1 &
sleep 8
item_id=$("$binary" export items --json 2>/dev/null | jq -r .item_id)

# The changes take the locks of a real correction, but reject no order, which bench would count as a wrong answer.
for index in 1 2 3; do
  time_command "reduce the hot item" item adjust --request-id "reduction-$index" --item-id "$item_id" --delta -1 --allow-shortfall
  "$binary" item adjust --request-id "restock-$index" --item-id "$item_id" --delta 1 >/dev/null
  sleep 1
  time_command "unblock 1 account" account unblock --request-id "one-$index" "${shopper_flags[0]}"
  time_command "unblock 10,000 accounts" account unblock --request-id "many-$index" "${shopper_flags[@]}"
  sleep 2
done
time_command "ledger of the hot item" export ledger --item-id "$item_id" --output "$work_directory/export"
time_command "ledger of a shopper" export ledger "${shopper_flags[0]}" --output "$work_directory/export"
time_command "whole ledger" export ledger --output "$work_directory/export"
sleep 2
time_command "revoke 1,000,000 coupons" coupon revoke "$work_directory/coupons.csv"
wait $! || { cat "$work_directory/report" >&2; exit 1; }
cat "$work_directory/report"
"$binary" audit
