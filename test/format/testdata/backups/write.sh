#!/usr/bin/env bash
# Writes NAME.backup with the release's own binary, and NAME.json, that release's export of the same rows.
# Usage: write.sh BINARY NAME. Never rewrite a released file.
set -euo pipefail
binary=$1 name=$2
directory=$(mktemp -d)
"$binary" cluster up --dir "$directory/data" --nodes 1 >"$directory/log" 2>&1 &
cluster_pid=$!
trap 'kill $cluster_pid; wait; rm -r "$directory"' EXIT
until grep -q '^ready' "$directory/log"; do sleep 0.1; done

printf 'item_id,stock\nlamp,100\nrug,1\n' >"$directory/items.csv"
printf 'shopper_id,balance\nalice,50000\nbob,20000\n' >"$directory/accounts.csv"
printf 'coupon_code\nWELCOME-1\nWELCOME-2\nWELCOME-3\n' >"$directory/coupons.csv"
for table in items accounts coupons; do "$binary" import $table "$directory/$table.csv"; done

place_order() { "$binary" order place --order-id "$@"; }
place_order held --shopper-id alice --item lamp=2 --item rug --amount 100 --coupon-code WELCOME-1 --sale-id midnight --per-shopper-limit lamp=2
place_order captured --shopper-id bob --item lamp=3 --amount 200 --coupon-code WELCOME-2
place_order cancelled --shopper-id bob --item lamp --amount 400
if place_order sold-out --shopper-id bob --item rug --amount 800; then exit 1; fi
if "$binary" order resolve --order-id aborted; then exit 1; fi
"$binary" order capture --order-id captured
"$binary" order cancel --order-id cancelled
"$binary" item adjust --request-id restock --item-id lamp --delta 7
"$binary" account adjust --request-id top-up --shopper-id alice --delta 9
if [[ $name != 71cff9e ]]; then
  place_order timed --shopper-id alice --item lamp --amount 1600 --hold-timeout 24h
  "$binary" order refund --request-id refund --order-id captured --amount 50 --item lamp=1
  "$binary" item set-availability --request-id pause --item-id rug --paused --opens-at 2030-11-11T00:00:00Z
fi

"$binary" backup "$name.backup"
for table in orders items accounts coupons; do "$binary" export $table --json; done >"$name.json"
